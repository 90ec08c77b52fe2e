package node

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
)

// Contents is what a stopped node's log database says about its pairs. Every log entry counts, as it does for a replica
// that goes on alone: a follower stores an acknowledged write before it learns that the write is committed.
type Contents struct {
	Cluster, Lineage uint64
	// Terms are those of the catalog that the node has heard of. Earlier releases stored none.
	Terms []*pb.Term
	// Copies may overlap, where one shard's log has taken over another's keys.
	Copies []Copy
	// Writes has, in order of key, the last write to each key that the stored pairs may lack.
	Writes   []*pb.ShardWrite
	LateLogs []LateLog
	// DatalessLogs may not reach back to any copy, so they add writes to one without bringing it up to date.
	DatalessLogs []LateLog
	// Logs are those of the replicas that still have all that they acknowledged.
	Logs []*Log
	// Installing says that there is a further copy, in a snapshot that the node puts in place when it starts.
	Installing bool
}

// A Log describes one replica's log.
type Log struct {
	Shard, Replica uint64
	Term, Index    uint64 // of the last entry
	// Voters has the ids in each set of voters that the group may have used since the replica last stored one.
	Voters [][]uint64
	// Stored is the shard's state on the disk, and Last is that at the end of the log.
	Stored, Last *shard.State
	// Unpublished says that the replica is marked as part of an unfinished restore.
	Unpublished bool
}

// A LateLog is a late replica's. It has every write since its shard was restored, and so brings any earlier copy up to date.
type LateLog struct {
	Copy
	Writes []*pb.ShardWrite // as in Contents
}

// A Copy is a span of which the node has every pair, as of some point in a shard's log.
type Copy struct {
	State       *shard.State
	Shard       uint64 // whose log it comes from; zero for a remnant
	Term, Index uint64 // where its log ends or ended; zero if that is not known, or none had begun
	Broken      bool
	Log         *Log // nil for a remnant
}

type replicaName struct{ shard, replica uint64 }

// contentsReader finds out who holds which keys as a starting node would, and then reads their logs.
type contentsReader struct {
	Contents
	db     *pebble.DB
	frozen map[uint64]map[uint64]*shard.State // by the shard that is to absorb them, and then by their own
	logs   map[replicaName]*Log
	// By key. Those that follow a merge come after any in the absorbed shard's own log.
	writes, afterMerge map[string]*pb.ShardWrite
}

// ReadContents reads a stopped node's log database, and changes nothing.
func ReadContents(db *pebble.DB) (*Contents, error) {
	r := &contentsReader{
		db: db, frozen: map[uint64]map[uint64]*shard.State{}, logs: map[replicaName]*Log{},
		writes: map[string]*pb.ShardWrite{}, afterMerge: map[string]*pb.ShardWrite{},
	}
	b, err := readBinding(db)
	if err != nil {
		return nil, err
	}
	if r.Terms, err = readTerms(db); err != nil {
		return nil, err
	}
	var claimed keys.Set
	if err := r.readRemnants(&claimed); err != nil {
		return nil, err
	}
	if err := r.readReplicas(&claimed); err != nil {
		return nil, err
	}
	err = replication.ReadVoters(db, func(group, replica uint64, voters [][]uint64) {
		if log := r.logs[replicaName{group, replica}]; log != nil {
			log.Voters, r.Logs = voters, append(r.Logs, log)
		}
	})
	if err != nil {
		return nil, err
	}
	maps.Copy(r.writes, r.afterMerge)
	r.Cluster, r.Lineage = b.cluster, b.lineage.ID
	r.Writes = inKeyOrder(r.writes)
	return &r.Contents, nil
}

func inKeyOrder(writes map[string]*pb.ShardWrite) []*pb.ShardWrite {
	return slices.SortedFunc(maps.Values(writes), func(a, b *pb.ShardWrite) int { return bytes.Compare(a.Key, b.Key) })
}

func (r *contentsReader) readRemnants(claimed *keys.Set) error {
	stored, err := readRemnants(r.db)
	for _, m := range stored {
		span := m.state.Span
		claimed.Add(span)
		r.Copies = append(r.Copies, Copy{State: m.state, Term: m.logEnd.term, Index: m.logEnd.index})
		err = errors.Join(err, m.eachWrite(r.db, span, func(w *pb.ShardWrite) error {
			r.writes[string(w.Key)] = w
			return nil
		}))
	}
	return err
}

func (r *contentsReader) readReplicas(claimed *keys.Set) error {
	states := map[replicaName]*shard.State{}
	err := replication.ReadStopped(r.db, func(log replication.StoppedLog) (err error) {
		r.Installing = r.Installing || log.Receipt != nil && !log.Broken
		if !log.Empty && !log.LogOnly && log.Installing == nil {
			states[replicaName{log.Group, log.Replica}], err = shard.Unmarshal(log.State)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, id := range slices.SortedFunc(maps.Keys(states), func(a, b replicaName) int { return cmp.Compare(states[b].Gen, states[a].Gen) }) {
		if state := states[id]; claimed.Overlaps(state.Span) {
			delete(states, id) // see claimStored
		} else if claimed.Add(state.Span); state.FrozenFor != 0 {
			if r.frozen[state.FrozenFor] == nil {
				r.frozen[state.FrozenFor] = map[uint64]*shard.State{}
			}
			r.frozen[state.FrozenFor][id.shard] = state
		}
	}
	return replication.ReadStopped(r.db, func(log replication.StoppedLog) error {
		if state := states[replicaName{log.Group, log.Replica}]; state != nil {
			return r.replay(log, state)
		} else if log.LogOnly && !log.Broken {
			return r.readLateLog(log)
		}
		return nil
	})
}

func (r *contentsReader) readLateLog(log replication.StoppedLog) error {
	first, err := shard.Unmarshal(log.State)
	if err != nil {
		return err
	}
	writes := map[string]*pb.ShardWrite{}
	last, _, err := first.Replay(log.Group, log.Commands, func(w *pb.ShardWrite, _ uint64) error {
		writes[string(w.Key)] = w
		return nil
	})
	if err != nil {
		return err
	}
	source, err := r.addLog(log, first, last)
	late := LateLog{Copy{State: last, Shard: log.Group, Term: log.Term, Index: log.Index, Log: source}, inKeyOrder(writes)}
	if log.Dataless {
		r.DatalessLogs = append(r.DatalessLogs, late)
	} else {
		r.LateLogs = append(r.LateLogs, late)
	}
	return err
}

func (r *contentsReader) addLog(log replication.StoppedLog, stored, last *shard.State) (*Log, error) {
	l := &Log{Shard: log.Group, Replica: log.Replica, Term: log.Term, Index: log.Index, Stored: stored, Last: last}
	r.logs[replicaName{l.Shard, l.Replica}] = l
	_, mark, err := r.db.Get((&replica{shard: l.Shard, id: l.Replica}).markKey(unpublishedPrefix))
	if errors.Is(err, pebble.ErrNotFound) {
		return l, nil
	} else if err != nil {
		return nil, err
	}
	l.Unpublished = last.Gen == 0 // see hasHadOrder
	return l, mark.Close()
}

// absorbable returns the frozen neighbours whose pairs the log's merges may take over. One that the log absorbs
// at a later freeze than it has stored may lack writes from between the two.
func (r *contentsReader) absorbable(log replication.StoppedLog) ([]*shard.State, error) {
	frozen := r.frozen[log.Group]
	if len(frozen) == 0 {
		return nil, nil
	}
	for data := range log.Commands {
		command, err := shard.DecodeCommand(data)
		if err != nil {
			return nil, err
		}
		absorb := command.GetOrder().GetAbsorb()
		if right := frozen[absorb.GetRight()]; right != nil && right.Gen < absorb.FrozenGen {
			delete(frozen, absorb.Right)
		}
	}
	return slices.Collect(maps.Values(frozen)), nil
}

func (r *contentsReader) replay(log replication.StoppedLog, stored *shard.State) error {
	frozen, err := r.absorbable(log)
	if err != nil {
		return err
	}
	last, halves, err := stored.Replay(log.Group, log.Commands, func(w *pb.ShardWrite, frozenGen uint64) error {
		if frozenGen == 0 {
			r.writes[string(w.Key)] = w
		} else if slices.ContainsFunc(frozen, func(s *shard.State) bool { return s.Span.Contains(w.Key) }) {
			r.afterMerge[string(w.Key)] = w
		}
		return nil
	})
	if err != nil {
		return err
	}
	source, err := r.addLog(log, stored, last)
	if err != nil {
		return err
	}
	copies := []Copy{{State: last, Term: log.Term, Index: log.Index}}
	for _, half := range halves {
		copies = append(copies, Copy{State: half})
	}
	for _, c := range copies {
		for _, held := range append([]*shard.State{stored}, frozen...) {
			if held.Span.Overlaps(c.State.Span) {
				r.Copies = append(r.Copies, Copy{c.State.PartWith(held), log.Group, c.Term, c.Index, log.Broken, source})
			}
		}
	}
	return nil
}

// UnnamedPrefix, with its id, stands for the name of a table where that is not known.
const UnnamedPrefix = "table-"

// Pairs visits stored pairs in order of key. They are valid only during the call.
type Pairs func(visit func(key, value []byte) error) error

// After visits the pairs as they are after writes, which are in order of key.
func (p Pairs) After(writes []*pb.ShardWrite, visit func(key, value []byte) error) error {
	// writeUpTo reports whether a write has replaced key itself.
	writeUpTo := func(key []byte) (replaced bool, err error) {
		for ; err == nil && len(writes) > 0 && bytes.Compare(writes[0].Key, key) <= 0; writes = writes[1:] {
			if replaced = bytes.Equal(writes[0].Key, key); !writes[0].Delete {
				err = visit(writes[0].Key, writes[0].Value)
			}
		}
		return replaced, err
	}
	err := p(func(key, value []byte) error {
		if replaced, err := writeUpTo(key); replaced || err != nil {
			return err
		}
		return visit(key, value)
	})
	if err == nil && len(writes) > 0 {
		_, err = writeUpTo(writes[len(writes)-1].Key)
	}
	return err
}
