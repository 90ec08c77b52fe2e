package rig

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/links"
)

const (
	coordinators = 3
	storeHost    = 0 // the processes' hosts follow it

	// A node's connections take up to some 500 of a process's 20,000 descriptors. Beyond soloNodes,
	// relay processes share them. Nodes of the largest rigs have slow links and far fewer connections.
	soloNodes     = 36
	nodesPerRelay = 12
	maxRelays     = 16
)

// relayConfig is what a relay needs besides the files in the rig's folder.
type relayConfig struct {
	Pack  string
	Store emulator.Config
	Links bool
}

func (r *Rig) startStore(context.Context) (err error) {
	c := r.config
	if r.Meter, err = links.Share[emulator.Meter](filepath.Join(r.Dir, meterFile)); err != nil {
		return err
	}
	if uploads := filepath.Join(r.Dir, uploadsDir); c.UploadsOf != nil {
		err = os.Symlink(filepath.Join(c.UploadsOf.Dir, uploadsDir), uploads)
	} else {
		err = r.mountThin(uploads, thinStoreSize, "--all")
	}
	if err != nil {
		return err
	}
	var listener net.Listener
	// A store that makes thin files on request keeps its process busy. Clients beside it would wait for their turns, and time out.
	relayed := c.Nodes > soloNodes || c.ThinDisks > 0
	if c.Links || relayed {
		if r.Network, err = links.New(filepath.Join(r.Dir, networkFile), 1+coordinators+c.Nodes); err != nil {
			return err
		}
		r.onClose(r.Network.Close)
	}
	switch {
	case relayed:
		r.setEndpoint(r.StoreHost().Advertise)
		return r.startRelays(min(maxRelays, (c.Nodes+nodesPerRelay-1)/nodesPerRelay))
	case c.Queues: // only a proxy has queues, so the store gets one too
		r.Network.UseQueues()
		if err = r.Network.Serve(r.Network.Hosts()...); err == nil {
			listener, err = net.Listen("tcp", r.StoreHost().Listen)
		}
	case c.Links:
		listener, err = serveNetwork(r.Network, true)
	default:
		listener, err = net.Listen("tcp", "127.0.0.1:0")
	}
	if err != nil {
		return err
	}
	if c.Links {
		r.setEndpoint(r.StoreHost().Advertise)
	} else {
		r.setEndpoint(listener.Addr().String())
	}
	if c.HTTPS {
		if c.Store.TLS, err = emulator.SelfSigned(listener.Addr().(*net.TCPAddr).IP, filepath.Join(r.Dir, bundleFile)); err != nil {
			return errors.Join(err, listener.Close())
		}
	}
	c.Store.Meter = r.Meter
	var stop func() error
	if r.Store, stop, err = serveStore(r.Dir, r.pack, c.Store, listener); err == nil {
		r.onClose(stop)
	}
	return err
}

func (r *Rig) setEndpoint(address string) {
	if r.endpoint = "http://" + address; r.config.HTTPS {
		r.endpoint = "https://" + address
	}
	for i := range r.Backups {
		r.Backups[i].URL = "s3://" + bucketName(i) + "?endpoint=" + r.endpoint
	}
}

// serveNetwork starts the processes' proxies, if wanted, and returns the store's listener.
func serveNetwork(network *links.Network, proxies bool) (net.Listener, error) {
	if proxies {
		if err := network.Serve(network.Hosts()[storeHost+1:]...); err != nil {
			return nil, err
		}
	}
	return network.Listen(network.Host(storeHost))
}

// serveStore serves a pack of backups, and the uploads in a rig's folder, until stop is called.
func serveStore(dir, packPath string, c emulator.Config, l net.Listener) (_ *emulator.Server, stop func() error, _ error) {
	pack, err := emulator.OpenPack(packPath)
	uploads := emulator.Dir(filepath.Join(dir, uploadsDir))
	keep := filepath.Join(dir, uploadsDir, uploadsBucket, ".keep") // or a backup to UploadDir would take it for a bare mount point
	if err := errors.Join(err, uploads.MakeBucket(uploadsBucket), os.WriteFile(keep, nil, 0o600)); err != nil {
		return nil, nil, errors.Join(err, l.Close())
	}
	server := emulator.New(gen.Serving(objects{uploads, pack}), c)
	go func() {
		if err := server.Serve(l); err != nil {
			slog.Error("the store emulator has stopped", "err", err)
		}
	}()
	return server, func() error { return errors.Join(server.Close(), pack.Close()) }, nil
}

func (r *Rig) startRelays(count int) error {
	config, err := json.Marshal(relayConfig{r.pack, r.config.Store, r.config.Links})
	if err := errors.Join(err, os.WriteFile(filepath.Join(r.Dir, storeFile), config, 0o600)); err != nil {
		return err
	}
	var all errgroup.Group
	for i := range count {
		started, err := r.startHelper("relay", r.Dir, strconv.Itoa(i))
		if err != nil {
			return err
		}
		all.Go(started)
	}
	return all.Wait()
}

// startHelper runs a lab command that writes a line once it is ready, and ends with its input. started waits for that line.
func (r *Rig) startHelper(args ...string) (started func() error, _ error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	helper := exec.Command(executable, append([]string{"lab"}, args...)...)
	helper.Env, helper.Stderr = append(os.Environ(), "GOMAXPROCS=4"), os.Stderr
	stdin, inErr := helper.StdinPipe()
	stdout, outErr := helper.StdoutPipe()
	if err := errors.Join(inErr, outErr, helper.Start()); err != nil {
		return nil, fmt.Errorf("start a %s: %w", args[0], err)
	}
	r.relays = append(r.relays, helper.Process.Pid)
	r.onClose(func() error { return errors.Join(stdin.Close(), helper.Wait()) })
	return func() error {
		if _, err := bufio.NewReader(stdout).ReadString('\n'); err != nil {
			return fmt.Errorf("a %s did not start: %w", args[0], err)
		}
		return nil
	}, nil
}

// Relay carries a share of the links and store connections of the rig in dir, as its relay number
// index. It writes a line once it is ready, and returns when its input ends, as it does if the rig dies.
func Relay(dir string, index uint64, in io.Reader, out io.Writer) error {
	var c relayConfig
	data, err := os.ReadFile(filepath.Join(dir, storeFile))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, &c); err != nil {
		return err
	}
	c.Store.Seed += index << 32
	if c.Store.Meter, err = links.Share[emulator.Meter](filepath.Join(dir, meterFile)); err != nil {
		return err
	}
	network, err := links.Join(filepath.Join(dir, networkFile))
	if err != nil {
		return err
	}
	listener, err := serveNetwork(network, c.Links)
	if err != nil {
		return err
	}
	_, stop, err := serveStore(dir, c.Pack, c.Store, listener)
	if err != nil {
		return err
	}
	if _, err = fmt.Fprintln(out, "ready"); err == nil {
		_, err = io.Copy(io.Discard, in)
	}
	return errors.Join(err, stop())
}
