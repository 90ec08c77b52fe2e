// Package local runs a cluster as separate processes on one machine.
//
// Open lays a cluster out in a folder, Up starts it and Down stops it; Start, Kill, Pause and Resume
// act on one process. The folder is also an operator's cluster folder, and holds:
//
//	layout.json    every process's name, zone and addresses, which never change
//	founding       whether the folder has had a cluster
//	credentials/   the node credentials that the processes use
//	node-1/        a process's data, which may be wiped while it is stopped
//	node-1.log     its output
//	node-1.pid     its pid, for people and scripts
//	.run/node-1    its pid, in a file that stays locked for exactly as long as it lives
package local

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/longshore-db/longshore/internal/transport/trust"
)

// The roles of processes.
const (
	Node        = "node"
	Coordinator = "coordinator"
)

const (
	// MaxNodes is the most nodes that one local cluster may have.
	MaxNodes = 2000

	coordinators = 3
	defaultNodes = 3

	layoutFile     = "layout.json"
	credentialsDir = "credentials"
	runDir         = ".run"
)

// Process is one member of a cluster.
type Process struct {
	Name      string `json:"name"`
	Role      string `json:"role"`
	Zone      string `json:"zone"`
	Listen    string `json:"listen"`
	Advertise string `json:"advertise"`
}

// Options says what cluster Open lays out and how its processes are run.
type Options struct {
	// Nodes is how many nodes to run. Zero means all that are laid out, or three in a new cluster.
	Nodes int
	// Zones is how many zones new processes are dealt into. Zero means as before, or one.
	Zones int
	// FoundAgain is the code with which Up may found a cluster in a folder that has had one.
	FoundAgain string
	// Binary is the longshore program. The default is this executable.
	Binary string
	// Attached processes are killed if this one dies. It has an effect on Linux only.
	Attached bool
	// Place may change a new process's zone and addresses, which start as a reserved port on
	// 127.0.0.1. It is called once in a process's life.
	Place func(*Process) error
	// Launch may change a process's Path, Args and Env before each start. Args begins as the
	// binary, "serve", the role and the flags. It is called concurrently. A wrapper program must
	// exec the server, keeping descriptor 3 open.
	Launch func(Process, *exec.Cmd)
}

// Cluster is a cluster on this machine. It is safe for concurrent use.
type Cluster struct {
	dir       string
	options   Options
	processes []Process
}

type layout struct {
	Zones int `json:"zones"`
	// Ports[i] is reserved for Processes[i]. The rest are for nodes yet to be added.
	Ports []int `json:"ports"`
	// The coordinators, then the nodes in order.
	Processes []Process `json:"processes"`
}

// Open lays out a new cluster in dir, or adds nodes to the one that is there. It starts nothing.
func Open(dir string, options Options) (*Cluster, error) {
	if options.Nodes < 0 || options.Nodes > MaxNodes {
		return nil, fmt.Errorf("a local cluster has from 1 to %d nodes", MaxNodes)
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	unlock, err := lockDir(dir)
	if err != nil {
		return nil, err
	}
	defer unlock()

	l, err := readLayout(dir)
	if errors.Is(err, fs.ErrNotExist) {
		if exists(filepath.Join(dir, trust.ConfigFile)) {
			return nil, fmt.Errorf("%s belongs to a cluster that `longshore up` did not make; choose another folder", dir)
		}
		l.Zones, options.Nodes = 1, cmp.Or(options.Nodes, defaultNodes)
	} else if err != nil {
		return nil, err
	}
	options.Nodes = cmp.Or(options.Nodes, len(l.Processes)-coordinators)
	if err := l.grow(dir, options); err != nil {
		return nil, err
	}
	if err := l.makeCredentials(dir); err != nil {
		return nil, err
	}
	return &Cluster{dir: dir, options: options, processes: l.Processes[:coordinators+options.Nodes]}, nil
}

// Existing returns the whole cluster that is laid out in dir, and changes nothing.
func Existing(dir string) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	l, err := readLayout(dir)
	if err != nil {
		return nil, err
	}
	return &Cluster{dir: dir, options: Options{Nodes: len(l.Processes) - coordinators}, processes: l.Processes}, nil
}

func readLayout(dir string) (layout, error) {
	var l layout
	path := filepath.Join(dir, layoutFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, fmt.Errorf("%s holds no local cluster (%s: %w); name a folder that `longshore up` made", dir, layoutFile, fs.ErrNotExist)
	}
	if err != nil {
		return l, err
	}
	if err := json.Unmarshal(data, &l); err != nil {
		return l, fmt.Errorf("read %s: %w", path, err)
	}
	if l.Zones < 1 || len(l.Processes) <= coordinators || len(l.Ports) < len(l.Processes) {
		return l, fmt.Errorf("%s is incomplete", path)
	}
	return l, nil
}

// grow adds processes up to options.Nodes, and saves the layout.
func (l *layout) grow(dir string, options Options) error {
	total := coordinators + options.Nodes
	if options.Zones > 0 {
		l.Zones = options.Zones
	}
	var err error
	if l.Ports, err = reservePorts(dir, l.Ports, total); err != nil {
		return err
	}
	for i := len(l.Processes); i < total; i++ {
		role, index := Coordinator, i
		if i >= coordinators {
			role, index = Node, i-coordinators
		}
		p := Process{
			Name:      fmt.Sprintf("%s-%d", role, index+1),
			Role:      role,
			Zone:      fmt.Sprintf("zone-%d", index%l.Zones+1),
			Listen:    loopback(l.Ports[i]),
			Advertise: loopback(l.Ports[i]),
		}
		if options.Place != nil {
			if err := options.Place(&p); err != nil {
				return fmt.Errorf("place %s: %w", p.Name, err)
			}
		}
		l.Processes = append(l.Processes, p)
	}
	data, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	path, data := filepath.Join(dir, layoutFile), append(data, '\n')
	if saved, _ := os.ReadFile(path); bytes.Equal(saved, data) {
		return nil // so that a cluster starts on a full disk
	}
	return renameio.WriteFile(path, data, 0o644, renameio.WithTempDir(dir))
}

func (l *layout) makeCredentials(dir string) error {
	if !exists(filepath.Join(dir, trust.ConfigFile)) {
		var addresses []string
		for _, p := range l.Processes[:coordinators] {
			addresses = append(addresses, p.Advertise)
		}
		if err := trust.Init(dir, addresses); err != nil {
			return err
		}
	}
	if exists(filepath.Join(dir, credentialsDir, trust.ConfigFile)) {
		return nil
	}
	return trust.Issue(dir, trust.Node, filepath.Join(dir, credentialsDir))
}

// Dir returns the cluster's folder, as an absolute path.
func (c *Cluster) Dir() string { return c.dir }

// Processes returns the coordinators, then the nodes.
func (c *Cluster) Processes() []Process { return slices.Clone(c.processes) }

// Coordinators returns the coordinators in order.
func (c *Cluster) Coordinators() []Process { return slices.Clone(c.processes[:coordinators]) }

// Nodes returns the nodes in order.
func (c *Cluster) Nodes() []Process { return slices.Clone(c.processes[coordinators:]) }

// DataDir returns the folder in which a process keeps its state.
func (c *Cluster) DataDir(name string) string { return filepath.Join(c.dir, name) }

// credentials returns a process's own cluster folder if one has been issued, or else the one that all share.
func (c *Cluster) credentials(name string) string {
	shared := filepath.Join(c.dir, credentialsDir)
	if own := filepath.Join(shared, name); exists(own) {
		return own
	}
	return shared
}

// LogFile returns the file to which a process's output is appended.
func (c *Cluster) LogFile(name string) string { return filepath.Join(c.dir, name+".log") }

func (c *Cluster) pidFile(name string) string { return filepath.Join(c.dir, name+".pid") }

func (c *Cluster) runFile(name string) string { return filepath.Join(c.dir, runDir, name) }

func (c *Cluster) process(name string) (Process, error) {
	i := slices.IndexFunc(c.processes, func(p Process) bool { return p.Name == name })
	if i < 0 {
		return Process{}, fmt.Errorf("the cluster in %s has no process %q", c.dir, name)
	}
	return c.processes[i], nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
