package coordinator

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/balance"
	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/restore"
)

const (
	// tick is how often the loop looks at what only time changes.
	tick = 200 * time.Millisecond
	// idleCensus is how often a cluster in which nothing happens is looked over.
	idleCensus = 5 * time.Second
	// censusPatience is how long a job that only waits to finish gives way to other work.
	censusPatience = 500 * time.Millisecond
	// stepShards bounds the shards looked at under one hold of the lock.
	stepShards = 2048
	// entryBytes is the size at which a log entry is ended and the next begun.
	entryBytes = 1 << 20
)

// chore is work whose cost grows with the cluster. It is spaced out to take a tenth of
// the time, except that a slow turn never puts the next off by more than idleCensus.
type chore struct{ next time.Time }

func (c *chore) run(rest time.Duration, work func()) {
	began := time.Now()
	if began.Before(c.next) {
		return
	}
	work()
	c.next = time.Now().Add(max(rest, restAfter(time.Since(began))))
}

func restAfter(took time.Duration) time.Duration { return min(9*took, idleCensus) }

// schedule is the loop's own state.
type schedule struct {
	repair, census chore
	// stale means that something has changed since the last census.
	stale bool
	// calm is when the loop last had nothing more pressing than a census.
	calm time.Time
}

// loop turns changes into catalog writes until the spell ends. Whatever
// arrives during one write goes into the next, so writes batch by themselves.
func (l *leader) loop() {
	var s schedule
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-l.wake:
		case <-timer.C:
		case <-l.ctx.Done():
			return
		}
		commands, wait := l.decide(&s)
		timer.Reset(wait)
		if len(commands) == 0 {
			continue
		}
		for _, entry := range entries(commands) {
			refusals, err := l.commit(entry)
			if err != nil {
				break
			}
			for _, err := range refusals {
				if err != nil && !errors.Is(err, catalog.ErrStale) {
					l.Log.Error("the catalog refused a step", "error", err)
				}
			}
		}
		s.stale = true
	}
}

// entries divides commands among log entries of bounded size. One that is too
// large would end the spell, and the next would decide the same again.
func entries(commands []*pb.Command) (list [][]*pb.Command) {
	from, size := 0, 0
	for i, command := range commands {
		if size += proto.Size(command); size >= entryBytes || i == len(commands)-1 {
			list, from, size = append(list, commands[from:i+1]), i+1, 0
		}
	}
	return list
}

// decide returns the next commands, and how long to wait if nothing happens.
func (l *leader) decide(s *schedule) (commands []*pb.Command, wait time.Duration) {
	defer l.lock()()
	v := l.view
	l.updateOrders()
	// A large job may always have a next step, which must not keep a small one from ending.
	if time.Since(s.calm) > censusPatience && restore.NeedsCensus(v, false) {
		l.wake.Send()
		return l.takeCensus(s)
	}

	shards, more := v.Touched(stepShards)
	if more {
		l.wake.Send()
	}
	s.stale = s.stale || len(shards) > 0
	commands = restore.Step(v, shards)
	for _, shard := range shards {
		if command := l.balancer.Step(v, shard); command != nil {
			commands = append(commands, command)
		}
	}

	s.repair.run(tick/2, func() {
		round := balance.NewRound(v)
		l.balancer.Tick(v)
		l.balancer.Repair(round)
		restore.Rescatter(round)
		commands = append(commands, round.Commands...)
	})
	if len(commands) > 0 || more {
		return commands, tick
	}
	return l.takeCensus(s)
}

// takeCensus is decide for what only a look at the whole cluster shows.
func (l *leader) takeCensus(s *schedule) (commands []*pb.Command, wait time.Duration) {
	defer func() { s.calm = time.Now() }()
	v := l.view
	due := s.stale || time.Since(s.census.next) > idleCensus
	if !restore.NeedsCensus(v, due && !l.balancer.Holding(v)) {
		return nil, tick
	}
	rest := tick
	if len(v.Running()) > 0 {
		rest = tick / 20 // a job is waiting
	}
	s.census.run(rest, func() {
		v.ForgetJobs()
		var waits map[uint64]string
		commands, waits = restore.Census(v, l.balancer)
		for job, run := range l.runs {
			run.notes.WaitsFor = waits[job]
		}
		s.stale = false
	})
	return commands, min(tick, time.Until(s.census.next))
}

// updateOrders tells the nodes at once when a job starts, stops or changes.
func (l *leader) updateOrders() {
	orders := restore.Orders(l.view)
	if slices.EqualFunc(orders, l.orders, func(a, b *pb.JobOrder) bool { return proto.Equal(a, b) }) {
		return
	}
	l.orders = orders
	for _, s := range l.sessions {
		s.wake.Send()
	}
}
