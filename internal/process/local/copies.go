package local

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

// A copy of a cluster's folder has the same addresses and credentials as the original. If both ran,
// each would take the other's processes for its own.

// portRounds is how many times a taken port is tried again, since a process that was just killed
// holds its port a moment longer than its run file.
const portRounds = 40

// askTimeout bounds the wait for a coordinator that can say whether the members with taken ports are retired.
const askTimeout = 30 * time.Second

// takePorts marks the stopped members at whose addresses another program listens. Until release is called,
// it makes Up wait in every copy of this folder.
func (c *Cluster) takePorts(ctx context.Context, members []*member) (release func(), _ error) {
	claims, err := claimsDir()
	if err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(claims, c.processes[0].Listen+".lock"), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for locked := false; !locked && err == nil; {
		if locked, err = tryLock(lock, syscall.LOCK_EX); !locked && !parallel.Sleep(ctx, roundPause) {
			err = fmt.Errorf("another `longshore up` is still starting this folder or a copy of it: %w", ctx.Err())
		}
	}
	if err == nil {
		err = forEach(members, func(m *member) (err error) {
			m.taken, err = c.portTaken(ctx, m.Process)
			return err
		})
	}
	if err != nil {
		_ = lock.Close()
		return nil, err
	}
	return func() { _ = lock.Close() }, nil
}

// portTaken reports whether something listens at a process's address while it is not running.
func (c *Cluster) portTaken(ctx context.Context, p Process) (bool, error) {
	dialer := net.Dialer{Timeout: time.Second}
	for round := 0; ; round++ {
		if pid, err := c.Pid(p.Name); err != nil || pid != 0 {
			return false, err
		}
		conn, err := dialer.DialContext(ctx, "tcp", p.Listen)
		if err != nil {
			return false, ctx.Err()
		}
		_ = conn.Close()
		if round == portRounds || !parallel.Sleep(ctx, roundPause) {
			return true, nil
		}
	}
}

// checkTaken fails unless the cluster has retired every member whose port is taken. Only the coordinators know, so it
// starts them if no copy of the folder seems to run. If it fails, it stops those that it started.
func (c *Cluster) checkTaken(ctx context.Context, members []*member, admin api.AdminClient, client *http.Client) (err error) {
	taken := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return !m.taken })
	if len(taken) == 0 {
		return nil
	}
	isNew := !slices.ContainsFunc(members, func(m *member) bool { return !m.empty })
	if isNew || copyMayRun(ctx, taken, client) {
		return c.errTaken(taken[0])
	}
	defer func() {
		for _, m := range members[:coordinators] {
			if err != nil && m.starts > 0 {
				err = errors.Join(err, c.Stop(context.WithoutCancel(ctx), m.Name))
			}
		}
	}()
	asking, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	for {
		if err := forEach(members[:coordinators], c.keepRunning); err != nil {
			return err
		}
		round, cancel := context.WithTimeout(asking, roundTimeout)
		listed, err := listNodes(round, admin)
		cancel()
		i := slices.IndexFunc(taken, func(m *member) bool { return !m.retired(listed) })
		if i < 0 {
			return nil
		}
		if err == nil || !parallel.Sleep(asking, roundPause) {
			return c.errTaken(taken[i])
		}
	}
}

// copyMayRun reports whether the programs at the taken addresses may be a copy's processes: one of them
// has this cluster's credentials, or they hold most of the coordinators' addresses, as a paused copy would.
func copyMayRun(ctx context.Context, taken []*member, client *http.Client) bool {
	if majority := coordinators/2 + 1; len(taken) >= majority && taken[majority-1].Role == Coordinator {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	var found atomic.Bool
	_ = forEach(taken, func(m *member) error {
		if healthStatus(ctx, client, m.Listen) != 0 {
			found.Store(true)
		}
		return nil
	})
	return found.Load()
}

func (c *Cluster) errTaken(m *member) error {
	return fmt.Errorf("the address of %s, %s, is taken by another program, so the cluster was not started; "+
		"if %s is a copy of another cluster's folder, or has one, stop that cluster first, since commands given either folder reach it",
		m.Name, m.Listen, c.dir)
}
