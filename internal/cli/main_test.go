package cli

import (
	"os"
	"strings"
	"testing"
)

// TestMain lets the test binary stand in for longshore, which starts copies of itself.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(Main())
	}
	os.Exit(m.Run())
}
