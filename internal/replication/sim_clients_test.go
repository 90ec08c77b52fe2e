package replication

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// maxWaiting limits the operations on one key at one replica. The time to check a history grows
// exponentially with the number that overlap.
const maxWaiting = 4

// simClients read and write through any replica that claims to lead, and keep the history.
type simClients struct {
	w       *world
	history history
	open    []*simOperation
	step    int64 // orders calls and returns, of which several may share an instant
	stopped bool
	only    *simNode // if set, no other is asked
	// anywhere sends reads to followers too, as if no leader could be elected.
	anywhere        bool
	leaderlessReads int // that succeeded
	// conditions makes half of the writes conditional.
	conditions bool
	outdated   int // of those
	// served holds when the last write of each key that succeeded began.
	served [simKeys]time.Duration
}

type simOperation struct {
	keyAccess
	m        *simMachine
	call     int64
	began    time.Duration
	proposal *proposal
	read     *read

	leaderless bool
}

// issue starts operations at random until the clients are stopped.
func (c *simClients) issue() {
	if !c.stopped {
		c.start(byte(c.w.random.IntN(simKeys)), c.w.chance(0.5))
		pause := defaultBeat / 2
		if c.w.shape.sleeps && c.w.chance(0.02) {
			pause = 30 * defaultBeat
		}
		c.w.at(c.w.upTo(pause), c.issue)
	}
}

func (c *simClients) start(key byte, write bool) {
	w := c.w
	var leaders []*simMachine
	for _, n := range w.machines() {
		if n.process != nil && (c.only == nil || c.only == n) {
			for _, m := range n.process.machines {
				if m.serves(key) && (c.anywhere && !write || m.handle.CheckLeader() == nil) {
					leaders = append(leaders, m)
				}
			}
		}
	}
	if len(leaders) == 0 {
		return
	}
	c.step++
	op := &simOperation{keyAccess: keyAccess{key: key, write: write}, m: pick(w, leaders...), call: c.step, began: w.clock}
	// One read more keeps a leader whose writes are stuck under watch.
	if waiting := op.m.waiting[key]; waiting > maxWaiting || waiting == maxWaiting && write {
		return
	}
	op.m.waiting[key]++
	op.m.p.at(w.delay(), func() {
		var err error
		if write {
			op.value = string(bigEndian.AppendUint32(nil, uint32(op.call)))
			if c.conditions && w.chance(0.5) {
				c.proposeIfUnchanged(op)
				return
			}
			op.proposal, err = op.m.handle.submit(append([]byte{simPut, key}, op.value...), nil)
		} else if c.anywhere && op.m.handle.CheckLeader() != nil {
			op.leaderless = true
			op.read, err = op.m.handle.joinLeaderlessRead([]byte{key}, []byte{key + 1})
			op.m.handle.post(op.m.handle.replica.showTail) // for later reads
		} else if op.call%2 == 0 {
			op.read, err = op.m.handle.joinRead()
		} else {
			op.read, err = op.m.handle.joinReadOf([]byte{key}, []byte{key + 1})
		}
		if err == nil {
			c.open = append(c.open, op)
		} else {
			op.m.waiting[key]--
		}
	})
}

// collect records the operations that a process has answered, and those that crashed processes never will.
func (c *simClients) collect(p *simProcess) {
	c.open = slices.DeleteFunc(c.open, func(op *simOperation) bool {
		switch m := op.m; {
		case m.p.off:
			c.giveUp(op)
		case m.p != p:
			return false
		case op.write && closed(op.proposal.done):
			if errors.Is(op.proposal.err, ErrUnknown) {
				c.giveUp(op)
			} else if errors.Is(op.proposal.err, ErrOutdated) {
				c.outdated++
			} else if op.proposal.result == true { // any other is left out, so reading its value fails the check
				c.w.counts.writes++
				c.served[op.key] = max(c.served[op.key], op.began)
				c.record(op, c.step+1)
			}
		case !op.write && closed(op.read.done):
			if op.read.err == nil && m.serves(op.key) {
				if op.value = string(m.values.of(keyRange{op.key, op.key + 1})); op.value == "\x00\x00\x00\x00" {
					op.value = ""
				}
				if op.leaderless {
					c.leaderlessReads++
				}
				c.record(op, c.step+1)
			}
		default:
			return false
		}
		op.m.waiting[op.key]--
		return true
	})
}

func (c *simClients) giveUp(op *simOperation) {
	if op.write {
		op.unknown = true
		c.record(op, math.MaxInt64)
	}
}

func (c *simClients) record(op *simOperation, returned int64) {
	c.step++
	c.w.counts.operations++
	c.w.mix(uint64(op.call))
	if c.w.trace != nil {
		c.w.logf("%s %v: key %d, write %v, value %x, from %v, unknown %v", op.m.p.name, op.m.name, op.key, op.write, op.value, op.began, returned == math.MaxInt64)
	}
	c.history.ops = append(c.history.ops, porcupine.Operation{Input: op.keyAccess, Call: op.call, Return: returned})
}

// serveAll reports whether every key took a write within limit.
func (c *simClients) serveAll(limit time.Duration) bool {
	since := c.w.clock
	return c.w.runUntil(limit, func() bool {
		waiting := slices.IndexFunc(c.served[:], func(at time.Duration) bool { return at <= since })
		if waiting >= 0 {
			c.start(byte(waiting), true)
		}
		return waiting < 0
	})
}

// finish reads every key, and then checks the history and that the replicas are equal.
func (c *simClients) finish() {
	w := c.w
	c.stopped = true
	w.hurryFills(0)
	for key := range byte(simKeys) {
		c.start(key, false)
	}
	w.runFor(4 * defaultBeat)
	w.awaitWhole()
	for _, op := range c.open {
		c.giveUp(op)
	}
	if result := c.history.judge(); result != porcupine.Ok {
		w.failf("the history is %v", result)
	}
	for _, r := range w.catalog.records {
		first := w.machineOf(r, r.want.Members[0])
		for _, member := range r.want.Members {
			if m := w.machineOf(r, member); !slices.Equal(m.values.of(r.keys), first.values.of(r.keys)) {
				w.failf("replica %v holds %x, and %v holds %x", m.name, m.values.of(r.keys), first.name, first.values.of(r.keys))
			}
		}
	}
}
