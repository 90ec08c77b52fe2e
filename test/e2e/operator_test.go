package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// testTimeout is how long any one command or condition may take. It only turns a hang into a failure.
const testTimeout = 3 * time.Minute

// operator runs commands against one cluster folder and one store.
type operator struct {
	*testing.T
	ctx   context.Context
	work  string   // scratch space
	dir   string   // the cluster's folder
	env   []string // added to each command's environment
	store *store
	// program runs the commands. If it is empty, this source tree's does.
	program string
	// exempt holds the nodes that jobs have named as slow, absent or added since the last checkShape.
	exempt []string
	// unevenLoad says that the test's own clients may make a node hot, so that awaitProblems neither wants nor refuses that note.
	unevenLoad bool

	// These are nil unless the test is simulated.
	simulated *simulatedCluster
	dial      rpc.DialFunc
}

// newOperator makes t parallel, and gives it a store and a folder for a cluster.
func newOperator(t *testing.T) *operator {
	slowtest.SkipIfShort(t)
	t.Parallel()
	slots <- struct{}{}
	began := time.Now()
	t.Cleanup(func() {
		t.Logf("ran for %.1f s", time.Since(began).Seconds())
		<-slots
	})
	work, err := os.MkdirTemp("", "longshore-"+strings.ReplaceAll(t.Name(), "/", "-")+"-")
	o := &operator{T: t, ctx: interrupted, work: work, dir: filepath.Join(work, "cluster")}
	o.must(err)
	if deadline, ok := t.Deadline(); ok {
		var cancel func()
		o.ctx, cancel = context.WithDeadline(o.ctx, deadline.Add(-15*time.Second)) // leaves time to clean up
		t.Cleanup(cancel)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the data and logs are in %s", work)
		} else {
			o.must(os.RemoveAll(work))
		}
	})
	o.store = o.newStore()
	t.Cleanup(o.stopCluster)
	return o
}

// sub runs a subtest on the same cluster.
func (o *operator) sub(name string, test func(*operator)) {
	o.Run(name, func(t *testing.T) {
		inner := *o
		inner.T = t
		test(&inner)
	})
}

// with returns an operator whose commands have more environment settings.
func (o *operator) with(settings ...string) *operator {
	inner := *o
	inner.env = slices.Concat(o.env, settings)
	return &inner
}

func (o *operator) must(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

// eventually waits until check returns nil.
func (o *operator) eventually(check func() error) {
	o.Helper()
	if err := o.poll(testTimeout, check); err != nil {
		o.Fatalf("gave up waiting: %v", err)
	}
}

// poll repeats check until it returns nil or the timeout has passed, and returns its last result.
func (o *operator) poll(timeout time.Duration, check func() error) error {
	ctx, cancel := context.WithTimeout(o.ctx, timeout)
	defer cancel()
	for pause := 50 * time.Millisecond; ; pause = min(pause*5/4, time.Second) {
		err := check()
		if err == nil {
			return nil
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return err
		}
	}
}

// unless returns an error if ok is false.
func unless(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// command is one run of the program.
type command struct {
	o      *operator
	args   []string
	cmd    *exec.Cmd // nil in a simulation
	stdout transcript
	stderr transcript
	done   chan struct{}

	kill, interrupt func()
	exitStatus      int // once it is done
}

// transcript is output that may be read while it grows.
type transcript struct {
	mu   sync.Mutex
	text strings.Builder
}

func (t *transcript) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.Write(p)
}

func (t *transcript) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.String()
}

// start runs a command in the background.
func (o *operator) start(args ...string) *command {
	o.Helper()
	ctx, cancel := context.WithTimeout(o.ctx, 2*testTimeout)
	o.Cleanup(cancel)
	c := &command{o: o, args: args, done: make(chan struct{})}
	if o.simulated != nil {
		o.startSimulated(ctx, c)
		return c
	}
	c.cmd = exec.CommandContext(ctx, cmp.Or(o.program, binary), args...)
	c.cmd.Dir, c.cmd.Stdout, c.cmd.Stderr = o.work, &c.stdout, &c.stderr
	c.cmd.Env = slices.Concat(os.Environ(), []string{clusterVariable + "=" + o.dir}, o.env)
	o.must(c.cmd.Start())
	c.kill = func() { _ = c.cmd.Process.Kill() } // it may have ended
	c.interrupt = func() { o.must(c.cmd.Process.Signal(os.Interrupt)) }
	go func() {
		_ = c.cmd.Wait() // the status says all
		c.exitStatus = c.cmd.ProcessState.ExitCode()
		close(c.done)
	}()
	return c
}

// run runs a command that must succeed.
func (o *operator) run(args ...string) *command {
	o.Helper()
	return o.start(args...).exits(0)
}

// retry repeats a command until it succeeds.
func (o *operator) retry(args ...string) {
	o.Helper()
	o.eventually(func() error {
		c := o.start(args...)
		return unless(c.status() == 0, "%s", c)
	})
}

// fail runs a command that must exit with 1.
func (o *operator) fail(args ...string) *command {
	o.Helper()
	return o.start(args...).exits(1)
}

func (c *command) running() bool {
	select {
	case <-c.done:
		return false
	default:
		return true
	}
}

func (c *command) status() int {
	select {
	case <-c.done:
	case <-time.After(testTimeout):
		c.kill()
		<-c.done
		c.exitStatus = -1
	}
	return c.exitStatus
}

func (c *command) String() string {
	status := c.status()
	return fmt.Sprintf("%.300q exited with %d\nstdout: %.2000s\nstderr: %.4000s", c.args, status, &c.stdout, &c.stderr)
}

func (c *command) exits(status int) *command {
	c.o.Helper()
	if c.status() != status {
		c.o.Fatalf("want the status %d, but %s", status, c)
	}
	return c
}

// says checks that a command that has ended put each of the words on stderr.
func (c *command) says(words ...string) *command {
	c.o.Helper()
	said := c.stderr.String()
	for line := range strings.Lines(said) {
		var failure struct {
			Error string `json:"error"`
		}
		if json.Unmarshal([]byte(line), &failure) == nil {
			said += failure.Error
		}
	}
	for _, word := range words {
		if !strings.Contains(said, word) {
			c.o.Errorf("want %q on stderr, but %s", word, c)
		}
	}
	return c
}

// prints checks a command's whole output.
func (c *command) prints(want string) {
	c.o.Helper()
	if c.stdout.String() != want {
		c.o.Errorf("want the output %q, but %s", want, c)
	}
}

// decode reads a command's output as one T a line. Every field of T must be there, by its exact name.
func decode[T any](c *command) (all []T) {
	c.o.Helper()
	for line := range bytes.Lines([]byte(c.stdout.String())) {
		var value T
		var fields map[string]json.RawMessage
		c.o.must(json.Unmarshal(line, &fields))
		c.o.must(json.Unmarshal(line, &value))
		for _, field := range reflect.VisibleFields(reflect.TypeFor[T]()) {
			if name := field.Tag.Get("json"); fields[name] == nil {
				c.o.Fatalf("%q has no field %q: %s", c.args, name, line)
			}
		}
		all = append(all, value)
	}
	return all
}

func decodeOne[T any](c *command) T {
	c.o.Helper()
	all := decode[T](c)
	if len(all) != 1 {
		c.o.Fatalf("want one object, but %s", c)
	}
	return all[0]
}
