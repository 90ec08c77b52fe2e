package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// plan times `longshore plan` on a manifest with no data behind it.
func (r *run) plan() (err error) {
	dir, err := os.MkdirTemp(r.options.Dir, "longshore-lab-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	// A child's peak memory starts at its parent's, so another child makes the manifest.
	r.options.Logf("Generating the manifest.")
	data := r.scenario.Data
	written, _, err := r.longshore("lab", "gen", "--manifest-only", "--to", dir, "--seed", fmt.Sprint(data.Seed),
		"--tables", fmt.Sprint(data.Tables), "--files", fmt.Sprint(data.Files), "--bytes", fmt.Sprint(data.Bytes))
	if err != nil {
		return err
	}
	r.Tables, r.Files, r.Bytes = int64(data.Tables), data.Files, int64(written["stored_bytes"])

	r.options.Logf("Planning.")
	start := time.Now()
	plan, state, err := r.longshore("plan", dir, "--nodes", fmt.Sprint(r.Nodes))
	if err != nil {
		return err
	}
	r.Seconds = time.Since(start).Seconds()
	r.CPUSecondsPerGB = (state.UserTime() + state.SystemTime()).Seconds() / (replicas * float64(r.Bytes) / gb)
	r.set(plannerPeakMB, float64(state.SysUsage().(*syscall.Rusage).Maxrss)*1024/mb)
	for _, figure := range []string{"shards", smallShards, replicaSkew, leaderSkew, byteSkew} {
		if value, ok := plan[figure]; ok {
			r.set(figure, value)
		}
	}
	if tables, files := int64(plan["tables"]), int64(plan["files"]); tables != r.Tables || files != r.Files {
		r.note(fmt.Errorf("the plan has %d tables and %d files, and the backup %d and %d", tables, files, r.Tables, r.Files))
	}
	return nil
}

// longshore runs a command of this program, and returns the numbers in its JSON result.
func (r *run) longshore(args ...string) (map[string]float64, *os.ProcessState, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	var stderr strings.Builder
	command := exec.CommandContext(r.ctx, executable, append(args, "--json")...)
	command.Stderr = &stderr
	var fields map[string]any
	out, err := command.Output()
	if err == nil {
		err = json.Unmarshal(out, &fields)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%v: %w: %s", command, err, &stderr)
	}
	numbers := map[string]float64{}
	for name, value := range fields {
		if number, ok := value.(float64); ok {
			numbers[name] = number
		}
	}
	return numbers, command.ProcessState, nil
}
