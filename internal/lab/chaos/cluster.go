package chaos

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/links"
	"github.com/longshore-db/longshore/internal/process/local"
)

const (
	coordinators = 3
	zones        = 3
	bucket       = "chaos"
	upTime       = 2 * time.Minute
)

// A cluster is real processes whose links can be cut and whose disks can lose power, with a store.
type cluster struct {
	*local.Cluster // with one node more than was started
	started        []local.Process
	network        *links.Network
	hosts          map[string]links.Host
	store          *emulator.Server
	storeURL       string
	storeDir       string
}

func startCluster(ctx context.Context, dir, binary string, nodes int, storeLinked bool, seed uint64) (_ *cluster, err error) {
	c := &cluster{hosts: map[string]links.Host{}, storeDir: filepath.Join(dir, "store", bucket)}
	if c.network, err = links.New(filepath.Join(dir, "network"), 1+coordinators+nodes+1); err != nil {
		return nil, err
	}
	c.store = emulator.New(emulator.Dir(filepath.Dir(c.storeDir)), emulator.Config{Latency: 5 * time.Millisecond, Seed: seed})
	defer func() {
		if err != nil {
			err = errors.Join(err, c.close())
		}
	}()
	c.hosts[storeName] = c.network.Host(0)
	var listener net.Listener
	if storeLinked {
		listener, err = c.network.Listen(c.hosts[storeName])
	} else {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
	}
	if err != nil {
		return nil, err
	}
	go func() { _ = c.store.Serve(listener) }() // The restores would show a failure.
	c.storeURL = "s3://" + bucket + "?endpoint=http://" + listener.Addr().String()
	if err := errors.Join(os.MkdirAll(c.storeDir, 0o700), c.network.Serve(c.network.Hosts()[1:]...)); err != nil {
		return nil, err
	}

	options := local.Options{Nodes: nodes, Zones: zones, Binary: binary, Attached: true, Place: c.place, Launch: c.launch}
	first, err := local.Open(filepath.Join(dir, "cluster"), options)
	if err != nil {
		return nil, err
	}
	options.Nodes++
	if c.Cluster, err = local.Open(first.Dir(), options); err != nil {
		return nil, err
	}
	c.started = first.Processes()
	ctx, cancel := context.WithTimeout(ctx, upTime)
	defer cancel()
	return c, first.Up(ctx)
}

func (c *cluster) place(p *local.Process) error {
	host := c.network.Host(len(c.hosts))
	c.hosts[p.Name], p.Listen, p.Advertise = host, host.Listen, host.Advertise
	return nil
}

// launch turns `serve` into `lab serve`, whose disk can lose power.
func (c *cluster) launch(p local.Process, command *exec.Cmd) {
	command.Args = append(slices.Insert(command.Args, 1, "lab"), "--outbound-ip", c.hosts[p.Name].IP.String(), "--log-level", "debug")
	command.Env = slices.Concat(command.Env, emulator.Environ(), []string{"GOMAXPROCS=2", "GORACE=halt_on_error=1"})
}

func (c *cluster) close() (err error) {
	if c.Cluster != nil {
		for _, p := range c.Processes() {
			err = errors.Join(err, c.Kill(p.Name))
		}
	}
	return errors.Join(err, c.store.Close(), c.network.Close())
}
