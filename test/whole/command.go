package whole

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/internal/cli"
)

// commandTime only turns a command's hang into a failure.
const commandTime = 15 * time.Minute

// A Command is one run of the longshore program.
type Command struct {
	world          *World
	args           []string
	stdout, stderr bytes.Buffer
	status         int
	done           chan struct{}
	// Interrupt does what Ctrl-C does.
	Interrupt func()
}

// Start starts a command on the operator's host, with --cluster added.
func (c *Cluster) Start(args ...string) *Command {
	program := c.Operator.NewProgram()
	ctx, cancel := context.WithTimeout(cli.WithDial(c.Context(), program.Dial), commandTime)
	command := &Command{world: c.World, args: args, done: make(chan struct{}), Interrupt: cancel}
	go func() {
		defer close(command.done)
		defer program.End()
		began := c.Record.Now()
		command.status = cli.Run(ctx, slices.Concat([]string{"--cluster", c.Dir}, args), strings.NewReader(""), &command.stdout, &command.stderr)
		c.Notef("%s, from %v: %q exited with %d", c.Name, began, args, command.status)
	}()
	return command
}

// Run runs a command that must succeed, and returns its output.
func (c *Cluster) Run(args ...string) string {
	c.Helper()
	return c.Start(args...).Succeeds()
}

// Wait returns the exit status and output of the command, once it has ended.
func (c *Command) Wait() (status int, stdout, stderr string) {
	<-c.done
	return c.status, c.stdout.String(), c.stderr.String()
}

// Err waits for the command, and returns an error unless it succeeds.
func (c *Command) Err() error {
	if status, stdout, stderr := c.Wait(); status != 0 {
		return fmt.Errorf("%q exited with %d\nstdout: %.2000s\nstderr: %s", c.args, status, stdout, stderr[max(0, len(stderr)-4000):])
	}
	return nil
}

// Succeeds waits for a command that must succeed, and returns its output.
func (c *Command) Succeeds() string {
	c.world.Helper()
	c.world.Must(c.Err())
	return c.stdout.String()
}
