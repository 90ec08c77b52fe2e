package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

// thereAndBack makes a planned move, has the old cluster follow the new one, and moves back.
func (m *move) thereAndBack() (err error) {
	leg := func() error {
		usual, err := m.writeAsUsual()
		if err != nil {
			return err
		}
		// This is the worst moment: the standing backup has just begun a point with a minute's writes, and must add another after it.
		parallel.Sleep(m.from.ctx, time.Until(time.Now().Truncate(time.Minute).Add(time.Minute+time.Second)))
		if err := m.planned(); err != nil {
			return err
		}
		return m.timeNextMinute(usual)
	}
	if err := leg(); err != nil {
		return err
	}
	m.leg = "back_"
	began := time.Now()
	if err := m.to.cancelJob(m.standing.Id); err != nil {
		return err
	}
	if m.standing, err = m.from.standBy(time.Minute); err != nil {
		return err
	}
	m.set("first_point_seconds", time.Since(began).Seconds())
	m.set("first_shards_compared", float64(m.standing.ShardsCompared))
	if err := m.startStandby(restoreRequest(m.result.scenario, m.result.options), true); err != nil {
		return fmt.Errorf("have the old cluster follow the new one: %w", err)
	}
	return leg()
}

// writeAsUsual returns the writers' p99 in a minute, and so through one point, once their client knows every route. They then go on.
func (m *move) writeAsUsual() (time.Duration, error) {
	c, w := m.from.Client, m.writers
	if err := w.readAll(m.from.ctx, c, w.spread(2*m.result.Files)); err != nil {
		return 0, err
	}
	stop, cancel := context.WithTimeout(m.from.ctx, time.Minute)
	defer cancel()
	before := m.from.readUsage()
	seen := w.run(m.from.ctx, stop, c)
	m.set("usual_cores", between(before, m.from.readUsage(), m.from.Cluster.Processes()).cpu/time.Minute.Seconds())
	if seen.wrong != nil {
		return 0, seen.wrong
	}
	m.logf("Before the move, p99 was %v. %v", seen.p99().Round(time.Millisecond), seen)
	m.set("usual_p99_ms", milliseconds(seen.p99()))
	return seen.p99(), m.startWriting()
}

// timeNextMinute runs the writers on the cluster that has just opened.
func (m *move) timeNextMinute(usual time.Duration) error {
	if err := m.startWriting(); err != nil {
		return err
	}
	parallel.Sleep(m.from.ctx, time.Minute)
	seen := m.stopWriting()
	m.logf("After the move, p99 was %v. %v", seen.p99().Round(time.Millisecond), seen)
	m.set("client_p99_ms", milliseconds(seen.p99()))
	m.result.raise(p99OverUsual, seen.p99().Seconds()/usual.Seconds())
	m.result.set(clientErrors, m.result.Figures[clientErrors]+float64(seen.errors))
	return nil
}

// timed does one step of a move, and records how long it took.
func (m *move) timed(step string, do func() error) error {
	began := time.Now()
	if err := do(); err != nil {
		return fmt.Errorf("%s: %w", step, err)
	}
	m.logf("The %s took %.2f s.", step, time.Since(began).Seconds())
	m.set(step+"_seconds", time.Since(began).Seconds())
	return nil
}

// planned freezes the source under its writers, adds a point and promotes the standby.
func (m *move) planned() error {
	source := m.from
	if err := m.timed("freeze", func() error { _, err := source.Admin.Freeze(source.ctx, &api.FreezeRequest{}); return err }); err != nil {
		return err
	}
	stopped := make(chan latencies)
	go func() { stopped <- m.stopWriting() }()
	err := m.timed("backup", func() error { _, err := source.addPoint(); return err })
	if <-stopped; err != nil {
		return err
	}
	return m.promote(nil, func(job *api.Job) error {
		if !job.Following.Frozen {
			return errors.New("the promotion does not say that the source was frozen")
		}
		return nil
	})
}

// failOver returns a script that kills the source just after it has stored a point, so that the standby has all of that to apply.
func failOver(faults ...EventKind) func(*move) error {
	return func(m *move) error {
		usual, err := m.writeAsUsual()
		if err == nil {
			m.standing, err = m.from.Admin.GetJob(m.from.ctx, &api.GetJobRequest{Id: m.standing.Id})
		}
		if m.standing, err = m.from.nextPoint(m.standing, err); err != nil {
			return err
		}
		m.logf("Killing the source.")
		if err := m.from.KillAll(); err != nil {
			return err
		}
		if m.to.degraded = slices.Contains(faults, DestroyNode); m.to.degraded {
			if err := m.to.strike(m.to.ctx, DestroyNode); err != nil {
				return err
			}
		}
		m.abandon()
		m.stopWriting()
		err = m.promote(faults, func(job *api.Job) error {
			asOf := time.UnixMilli(job.AsOfUnixMs)
			m.writers.ledger.Lose(asOf)
			if m.set("lost_seconds", m.writers.lastAcked.Sub(asOf).Seconds()); job.Point < m.standing.Point || job.Following.Frozen {
				return fmt.Errorf("the promotion opened point %s, and not %s, or says that the source was frozen", job.Point, m.standing.Point)
			}
			return nil
		})
		if err != nil {
			return err
		}
		return m.timeNextMinute(usual)
	}
}

// promote opens the standby, and ends the outage with a right answer from every table. The two clusters then change places.
func (m *move) promote(faults []EventKind, check func(*api.Job) error) error {
	standby := m.to
	ctx, cancel := context.WithTimeout(standby.ctx, timeoutBase)
	defer cancel()
	keys, usage := m.writers.oneKeyPerTable(), standby.readUsage()
	nodes, err := standby.Admin.ListNodes(ctx, &api.ListNodesRequest{})
	if err != nil {
		return err
	}
	profiles := standby.profile(nodes)
	err = m.timed("promotion", func() error {
		job, err := standby.follow(ctx, func(ctx context.Context) (*api.Job, error) {
			// Each cluster reaches the store at an endpoint of its own.
			job, err := standby.Admin.ControlJob(ctx, &api.ControlJobRequest{Id: m.standbyID(), Action: api.ControlJobRequest_ACTION_PROMOTE, FromCopy: true, Token: rand.Uint64()})
			if err == nil && slices.Contains(faults, KillLeader) {
				err = standby.kill(leader(nodes).GetName())
			}
			return job, err
		}, func(*api.Job) {})
		if err != nil {
			return err
		}
		return check(job)
	})
	if err != nil {
		return err
	}
	m.set("promotion_coordinator_cpu_seconds", between(usage, standby.readUsage(), standby.Cluster.Coordinators()).mostCPU)
	if err := m.timed("reading", func() error { return m.writers.readAll(ctx, standby.Client, keys) }); err != nil {
		return err
	}
	outage := time.Since(m.writers.lastAcked).Seconds()
	m.logf("The outage took %.1f s.", outage)
	m.set(outageSeconds, outage)
	m.result.Seconds = cmp.Or(m.result.Seconds, outage)
	m.from, m.to = m.to, m.from
	return errors.Join(m.checkShape(ctx), profiles())
}

// checkShape checks P4 and P5 on the cluster that has just opened. One with a dead node has yet to repair itself.
func (m *move) checkShape(ctx context.Context) error {
	shape, err := m.from.Shape(ctx)
	if err != nil {
		return err
	}
	held, led, _ := shape.Loads()
	m.set("shards", float64(len(shape.Shards)))
	m.set(replicaSkew, held.Skew())
	m.set(leaderSkew, led.Skew())
	if !m.result.scenario.TinyShards {
		m.result.note(shape.CheckCompact(m.result.Tables))
	}
	if !m.from.degraded {
		m.result.note(shape.CheckBalanced())
	}
	return nil
}
