package chaos_test

import (
	"testing"

	"github.com/longshore-db/longshore/internal/lab/chaos"
)

// TestGroups runs a seed whose restores open their tables in groups.
func TestGroups(t *testing.T) {
	t.Parallel()
	mustPass(t, chaos.Options{Seed: 4})
}
