package bench

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/process/local"
)

const taskset = "taskset"

// addHTTPS adds the scenarios in which the processors are the limit, and the store costs what a real one does to read.
func addHTTPS(add adder) {
	s := Scenario{Nodes: 3, Cores: 8, HTTPS: true, StoreInRAM: true, Data: gen.FixedFiles(12, 6*gb, 32*mb, 0)}
	add("https/large", "no caps, 32 MB files over HTTPS", s, atMost(cpuPerGB, 2.4))
	s.Cores, s.InRAM = 0, true
	add("https/all-cores", "the same in RAM, and each node may use every core", s)
	s.Cores, s.InRAM, s.Data = 8, false, gen.FixedFiles(12, 6*gb, 400_000, 0)
	add("https/small", "no caps, 400 kB files over HTTPS", s, atMost(cpuPerGB, 3.3))
}

// allowedCores lists the cores that the benchmark was started on, so that several can run apart under taskset.
var allowedCores = sync.OnceValues(func() ([]uint64, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	return status.CpusAllowedList, err
})

// coresOf returns the cores of the node with that index. On a small machine, nodes share cores.
func (r *run) coresOf(index int) (cores []uint64) {
	for i := range min(r.scenario.Cores, len(r.cores)) {
		cores = append(cores, r.cores[(index*r.scenario.Cores+i)%len(r.cores)])
	}
	return cores
}

// pin makes a command run on the cores of the node with that index.
func (r *run) pin(index int, command *exec.Cmd) {
	runOn(r.coresOf(index), command)
	command.Env = append(command.Env, "GOMAXPROCS=") // as on a machine of that size
}

// runOn makes a command run on those cores.
func runOn(cores []uint64, command *exec.Cmd) {
	command.Args = slices.Concat([]string{taskset, "--cpu-list", coreList(cores), command.Path}, command.Args[1:])
	command.Path, command.Err = exec.LookPath(taskset)
}

func coreList(cores []uint64) string {
	var list []string
	for _, core := range cores {
		list = append(list, strconv.FormatUint(core, 10))
	}
	return strings.Join(list, ",")
}

func (r *run) pinNode(p local.Process, command *exec.Cmd) {
	if number, err := strconv.Atoi(strings.TrimPrefix(p.Name, local.Node+"-")); err == nil {
		r.pin(number-1, command)
	}
}

// raceRclone times one `rclone copy` of the data files for each node, on that node's cores, and a sync.
func (r *run) raceRclone() error {
	rclone, err := exec.LookPath("rclone")
	if err != nil {
		r.options.Logf("rclone is not on PATH, so there is no comparison with it.")
		return nil
	}
	source, err := url.Parse(r.backup.URL)
	if err != nil {
		return err
	}
	remote := fmt.Sprintf(":s3,provider=Other,env_auth,endpoint=%q:%s", source.Query().Get("endpoint"), source.Host)
	var names strings.Builder
	for n := range r.Files {
		fmt.Fprintln(&names, r.backup.Dataset.FileName(n))
	}
	dir := filepath.Join(r.Dir, "rclone")

	r.options.Logf("Copying the same files with rclone.")
	start := time.Now()
	var copies errgroup.Group
	for i := range r.Nodes {
		command := exec.CommandContext(r.ctx, rclone, "copy", remote, filepath.Join(dir, strconv.Itoa(i)), "--config", os.DevNull,
			"--files-from-raw", "-", "--no-traverse", "--transfers", strconv.Itoa(2*r.scenario.Cores))
		command.Env, command.Stdin = emulator.Environ(), strings.NewReader(names.String())
		r.pin(i, command)
		copies.Go(func() error { return runQuietly(command) })
	}
	if err = copies.Wait(); err == nil {
		err = runQuietly(exec.CommandContext(r.ctx, "sync", "--file-system", dir))
	}
	took := time.Since(start).Seconds()
	r.set("rclone_seconds", took)
	r.set(rcloneRatio, r.Seconds/took)
	return errors.Join(err, os.RemoveAll(dir))
}

func runQuietly(command *exec.Cmd) error {
	if out, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", command, err, out)
	}
	return nil
}
