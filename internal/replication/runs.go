package replication

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// This file orders the runs that use one name, so that only the latest counts. See "Twins" in doc.go.

const (
	ownRunsKey = "wl" // a wire.RunRecord
	// knownRunsPrefix starts the key of a wire.KnownRuns. The other host's name follows.
	knownRunsPrefix = "we"
	// epochSpread is the range of the random part of an epoch, which keeps two copies of a disk from choosing the same one.
	epochSpread = 1 << 24
)

// ErrSuperseded says that a later run has used this host's name. The owner must close the Host, and may open it again.
var ErrSuperseded = errors.New("a later run has used this process's name")

// A Lineage names a run, and says which earlier runs its disk accounts for.
type Lineage = wire.Lineage

// Meet takes in a run. Known holds the epochs that have been seen under the run's name, in order: the latest, and any
// that it did not account for. Meet returns them as they are now, and false if the run has been superseded.
func Meet(known []uint64, run *Lineage) ([]uint64, bool) {
	if run.GetEpoch() < LatestEpoch(known) {
		return known, false
	}
	unaccounted := slices.DeleteFunc(slices.Clone(known), func(epoch uint64) bool {
		return epoch == run.GetEpoch() || epoch <= run.GetRepaired() || slices.Contains(run.GetEarlier(), epoch)
	})
	return append(unaccounted, run.GetEpoch()), true
}

// LatestEpoch returns the latest of the epochs that Meet returned, or 0.
func LatestEpoch(known []uint64) uint64 {
	if len(known) == 0 {
		return 0
	}
	return known[len(known)-1]
}

// runs is this host's own run, and what it knows of other hosts' runs.
type runs struct {
	host       *Host
	own        *Lineage
	admitted   chan struct{}
	admitOnce  sync.Once
	outrun     atomic.Bool   // it has heard of a later run
	superseded chan struct{} // closed once that is stored
	stopOnce   sync.Once

	writing sync.Mutex // held across a write, and taken before mu

	mu       sync.Mutex
	known    map[string][]uint64 // by name, as Meet returns them; the slices are replaced, never changed
	unstored map[string]bool
	storing  bool // a write in the background has been started
}

// open reads what is known, and stores a new epoch for this run.
func (r *runs) open(h *Host, repaired uint64) error {
	r.host, r.admitted, r.superseded = h, make(chan struct{}), make(chan struct{})
	r.known, r.unstored = map[string][]uint64{}, map[string]bool{}
	return catch(func() {
		end := []byte(knownRunsPrefix)
		end[len(end)-1]++
		must(h.disk.scan([]byte(knownRunsPrefix), end, func(key, value []byte) error {
			known := new(wire.KnownRuns)
			err := proto.Unmarshal(value, known)
			r.known[string(key[len(knownRunsPrefix):])] = known.Epochs
			return err
		}))
		record := readMessage(h.disk, []byte(ownRunsKey), new(wire.RunRecord))
		// The clock only makes it likely that a run on an old or empty disk is the latest at its first try.
		epoch := max(LatestEpoch(record.Epochs), record.SupersededBy, uint64(max(h.env.now().UnixNano(), 0))) + 1 + h.env.random()%epochSpread
		earlier := slices.DeleteFunc(record.Epochs, func(e uint64) bool { return e <= repaired })
		r.own = &Lineage{Epoch: epoch, Repaired: repaired, Earlier: earlier[max(len(earlier)-keptRuns, 0):]}
		h.store([]byte(ownRunsKey), r.record(0))
	})
}

// endedRun returns the run that wrote a record, or 0 if it may still be running. It has ended if it said so, or if this
// run holds the very lock that it held.
func (h *Host) endedRun(record *wire.RunRecord) uint64 {
	sameLock := record.LockId != "" && record.LockId == h.config.LockID
	if len(record.Holders) == 0 || !sameLock && !record.Stopped {
		return 0
	}
	return record.Holders[len(record.Holders)-1]
}

// storeStop records a clean stop, so that a reboot is not taken for a clone. The run must do nothing after it.
func (r *runs) storeStop() {
	h := r.host
	if !h.stopping.Load() || h.stalled.Load() || r.outrun.Load() {
		return
	}
	record := r.record(0)
	record.Stopped = true
	if err := catch(func() { h.store([]byte(ownRunsKey), record) }); err != nil {
		h.config.Log.Warn("cannot record the clean stop", "error", err)
	}
}

func (r *runs) record(supersededBy uint64) *wire.RunRecord {
	return &wire.RunRecord{
		Epochs: append(slices.Clone(r.own.Earlier), r.own.Epoch), SupersededBy: supersededBy,
		Holders: []uint64{r.host.incarnation}, LockId: r.host.config.LockID,
	}
}

// Lineage names this run. The caller must not change it.
func (h *Host) Lineage() *Lineage { return h.runs.own }

// Admit lets this run contact other hosts, which ends any earlier run under its name. So the owner calls it only once
// no such run seems to be at work. It does not block, and may be repeated.
func (h *Host) Admit() {
	h.runs.admitOnce.Do(func() {
		close(h.runs.admitted)
		h.stamps.update(func() {})
	})
}

// Admitted reports whether Admit has been called.
func (h *Host) Admitted() bool {
	select {
	case <-h.runs.admitted:
		return true
	default:
		return false
	}
}

// Superseded is closed once this run has heard of a later one under its name. See ErrSuperseded.
func (h *Host) Superseded() <-chan struct{} { return h.runs.superseded }

// HearOfRun tells the host the latest epoch that another process knows under this host's name, and reports whether
// that supersedes this run. It does not block.
func (h *Host) HearOfRun(epoch uint64) bool {
	r := &h.runs
	if epoch <= r.own.Epoch {
		return false
	}
	if r.outrun.CompareAndSwap(false, true) {
		h.env.spawn(name{}, func() {
			if !h.enter() {
				return
			}
			defer h.running.Done()
			defer close(r.superseded)
			// If this fails, the next run may be superseded too, and tries again.
			if err := catch(func() { h.store([]byte(ownRunsKey), r.record(epoch)) }); err != nil {
				h.config.Log.Error("cannot store the epoch of a later run", "error", err)
			}
		})
	}
	return true
}

// latest returns the latest epoch that is known under a name, or 0.
func (r *runs) latest(name string) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return LatestEpoch(r.known[name])
}

// status reports whether the latest run of a name is known durably, and whether it fails to account for another.
func (r *runs) status(name string) (stored, unaccounted bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.unstored[name], len(r.known[name]) > 1
}

// meet takes in a run that has made contact, and reports whether it is the latest of its name.
func (r *runs) meet(name string, run *Lineage) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	known, ok := Meet(r.known[name], run)
	if !slices.Equal(known, r.known[name]) {
		r.known[name], r.unstored[name] = known, true
	}
	return ok
}

// describe returns a copy of a roster that names each seat's latest run.
func (r *runs) describe(roster *wire.Roster) *wire.Roster {
	roster = proto.CloneOf(roster)
	for _, s := range roster.Seats {
		if s.Epoch = max(s.Epoch, r.latest(s.Node)); s.Node == r.host.config.Name {
			s.Epoch = max(s.Epoch, r.own.Epoch)
		}
	}
	return roster
}

// learn durably takes in the runs that a roster names. A member that joins after a run has recovered was not asked by
// that run, and learns of it in this way before it can vote.
func (r *runs) learn(roster *wire.Roster) error {
	var unstored bool
	r.mu.Lock()
	for _, s := range roster.GetSeats() {
		if s.Node != r.host.config.Name && s.Epoch > LatestEpoch(r.known[s.Node]) {
			r.known[s.Node], r.unstored[s.Node] = append(slices.Clone(r.known[s.Node]), s.Epoch), true
		}
		unstored = unstored || r.unstored[s.Node]
	}
	r.mu.Unlock()
	if !unstored {
		return nil
	}
	return r.store()
}

// store makes all that is known durable.
func (r *runs) store() error {
	h := r.host
	r.writing.Lock()
	defer r.writing.Unlock()
	changed := map[string][]uint64{}
	r.mu.Lock()
	for name := range r.unstored {
		changed[name] = r.known[name]
	}
	r.mu.Unlock()
	if len(changed) == 0 {
		return nil
	}
	if err := catch(func() {
		h.watch(&h.writes, func() {
			commit(h.disk, pebble.Sync, func(b *pebble.Batch) {
				for _, name := range slices.Sorted(maps.Keys(changed)) {
					must(b.Set([]byte(knownRunsPrefix+name), encode(&wire.KnownRuns{Epochs: changed[name]}), nil))
				}
			})
		})
	}); err != nil {
		return fmt.Errorf("store the latest runs of other hosts: %w", err)
	}
	r.mu.Lock()
	maps.DeleteFunc(r.unstored, func(name string, _ bool) bool { return slices.Equal(changed[name], r.known[name]) })
	r.mu.Unlock()
	for name := range changed {
		if p := h.findPeer(name); p != nil {
			p.askAgain()
		}
	}
	return nil
}

// storeSoon stores in the background whatever is not durable yet. Each beat calls it too, which retries after a failure.
func (r *runs) storeSoon() {
	h := r.host
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.storing || len(r.unstored) == 0 {
		return
	}
	r.storing = true
	h.env.spawn(name{}, func() {
		if !h.enter() {
			return
		}
		defer h.running.Done()
		err := r.store()
		r.mu.Lock()
		r.storing = false
		r.mu.Unlock()
		if err != nil {
			h.config.Log.Error("cannot answer a member that has restarted", "error", err)
			return
		}
		r.storeSoon()
	})
}

// answer tells a recovering replica what this host knows of its group.
func (h *Host) answer(from *peer, question *wire.Envelope) {
	ready, unaccounted := from.mayBeAnswered()
	if !ready {
		return
	}
	answer := h.answerAbout(question.Group)
	answer.Unaccounted = unaccounted
	from.send(&wire.Envelope{Kind: wire.Envelope_ANSWER, Group: question.Group, To: question.From, Run: question.Run, Answer: answer})
}

// mayBeAnswered reports whether a peer's question may be answered now, and Answer.Unaccounted. The asker will rely
// on this host to refuse all earlier runs of its own, so the question is put off until that would outlast a crash.
func (p *peer) mayBeAnswered() (ready, unaccounted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ready, unaccounted = p.host.runs.status(p.node)
	p.putOff = p.putOff || !ready
	return ready, unaccounted
}

func (h *Host) answerAbout(group uint64) *wire.Answer {
	answer, replicas := new(wire.Answer), h.replicasOf(group)
	for _, g := range replicas {
		answer = mergeAnswers(answer, g.answer())
	}
	answer.Broken = slices.ContainsFunc(replicas, func(g *Group) bool { return g.Status().Phase == Broken })
	return answer
}

// askAgain has the peer repeat the questions that were put off, as it does after any loss of envelopes.
func (p *peer) askAgain() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.putOff {
		p.putOff, p.lost, p.beatDue = false, true, true
		p.wake.Send()
	}
}
