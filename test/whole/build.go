package whole

import (
	"fmt"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"sync"
)

// simulator returns the program in which scenarios run: this package's tests, built with the flags of slowdisks.sh.
// In any other build a wait for a mutex stops the clock, and so looks just like a deadlock.
var simulator = sync.OnceValues(func() (string, error) {
	self, err := os.Executable()
	if err != nil || SlowDisks {
		return self, err
	}
	info, known := debug.ReadBuildInfo()
	race := known && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	program := self + "-slowdisks" // `go test` deletes this folder
	const script = `flags=$(../whole/slowdisks.sh) && go test $flags "$@"`
	output, err := exec.Command("bash", "-c", script, "bash", fmt.Sprint("-race=", race), "-c", "-o", program).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build the tests with the flags of slowdisks.sh: %w\n%s", err, output)
	}
	return program, nil
})
