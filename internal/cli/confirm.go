package cli

import (
	"bufio"
	"context"
	"errors"
	"strings"
)

// agree says what may be lost, and returns nil only if the user accepts that: with --yes, or by
// answering on a terminal.
func (env *environment) agree(ctx context.Context, report string, yes bool) error {
	env.logf("%s", report)
	switch {
	case yes:
		return nil
	case !isTerminal(env.stdin):
		return usagef("there is no terminal to ask on, so nothing was changed; pass --yes to go on")
	case !env.confirm(ctx):
		return errors.New("not confirmed; nothing was changed")
	}
	return nil
}

func (env *environment) confirm(ctx context.Context) bool {
	env.logf("Type yes to go on.")
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(env.stdin).ReadString('\n')
		answer <- strings.TrimSpace(line)
	}()
	select {
	case line := <-answer:
		return line == "yes"
	case <-ctx.Done():
		return false
	}
}
