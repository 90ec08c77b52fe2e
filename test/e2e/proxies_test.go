package e2e

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"syscall"

	"github.com/longshore-db/longshore/internal/lab/links"
)

// proxiesVariable holds the path of a network's state, and makes the test program serve its proxies.
const proxiesVariable = "LONGSHORE_E2E_PROXIES"

// startProxies serves a network from a process and session of its own, as the cluster's processes have.
// The test's own process stalls for seconds, which would cut every path at once: its garbage collector stops
// all tests together, and Linux gives all of `go test`, as one session, the CPU share of a single node.
func (o *operator) startProxies(state string) {
	o.Helper()
	self, err := os.Executable()
	o.must(err)
	proxies := exec.Command(self)
	proxies.Env, proxies.Stderr = append(os.Environ(), proxiesVariable+"="+state), os.Stderr
	proxies.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	lifeline, err := proxies.StdinPipe()
	o.must(err)
	ready, err := proxies.StdoutPipe()
	o.must(err)
	o.must(proxies.Start())
	o.Cleanup(func() { o.must(errors.Join(lifeline.Close(), proxies.Wait())) })
	_, err = io.ReadFull(ready, make([]byte, 1))
	o.must(err)
}

// runProxies writes a byte once it listens, and serves until its input ends.
func runProxies(state string) error {
	network, err := links.Join(state)
	if err == nil {
		err = network.Serve(network.Hosts()...)
	}
	if err != nil {
		return err
	}
	if _, err = os.Stdout.WriteString("\n"); err == nil {
		_, err = io.Copy(io.Discard, os.Stdin)
	}
	return errors.Join(err, network.Close())
}
