package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/replication/wire"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// This file is a host's service as a witness of other hosts' disks. It needs nothing but its own
// disk, so it works while the catalog is down.

// witnessPrefix starts the key of a wire.WitnessRecord. The disk's name follows.
const witnessPrefix = "ww"

// A witnessedDisk is what this host knows of another's disk.
type witnessedDisk struct {
	mu     sync.Mutex          // held across the write
	record *wire.WitnessRecord // as stored; nil until it has been read
	sure   bool
	run    uint64 // the last that has sent a stamp
	// firmAt is this host's own stamp that follows its meeting with the run whose epoch is firmFor.
	firmFor, firmAt uint64
}

// Note implements wire.RaftServer.
func (s linkServer) Note(ctx context.Context, request *wire.NoteRequest) (*wire.NoteReply, error) {
	name, coordinator := strings.CutPrefix(request.Disk, CoordinatorDisk)
	if err := rpc.CheckCaller(ctx, name, coordinator); err != nil {
		return nil, err
	}
	if !s.host.enter() {
		return nil, ErrClosed
	}
	defer s.host.running.Done()
	return s.host.note(request)
}

// Retire tells the host that it was removed from the cluster. Its name may be another's by now, so it stops witnessing.
func (h *Host) Retire() { h.retired.Store(true) }

// note stores another disk's stamp durably, and returns all the stamps that it holds of that disk. From then on it
// refuses earlier runs than the sender's. A request without a stamp changes nothing.
func (h *Host) note(request *wire.NoteRequest) (reply *wire.NoteReply, err error) {
	switch {
	case request.Witness != h.config.Name || request.Disk == "":
		return nil, fmt.Errorf("this is %s, which takes no stamp from %q for %q", h.config.Name, request.Disk, request.Witness)
	case h.retired.Load():
		return nil, errors.New("the witness was removed from the cluster")
	case h.stamps.isGone(request.Disk):
		return nil, fmt.Errorf("%s was removed from the cluster", request.Disk)
	case !h.stalled.Load():
	case request.Checks && request.Lineage.GetEpoch() >= h.runs.latest(request.Disk):
		return &wire.NoteReply{Run: h.incarnation, Stalled: true}, nil
	default:
		return nil, errors.New("the witness's disk is stalled")
	}
	known, _ := h.witnessed.LoadOrStore(request.Disk, new(witnessedDisk))
	d, key := known.(*witnessedDisk), []byte(witnessPrefix+request.Disk)
	d.mu.Lock()
	defer d.mu.Unlock()
	if request.Stamp != nil && !h.runs.meet(request.Disk, request.Lineage) {
		return &wire.NoteReply{SupersededBy: h.runs.latest(request.Disk)}, nil
	}
	err = catch(func() {
		if d.record == nil {
			d.record = readMessage(h.disk, key, new(wire.WitnessRecord))
		}
		if request.Stamp == nil {
			return
		}
		if stored, _ := h.runs.status(request.Disk); !stored {
			must(h.runs.store())
		}
		proven := request.ProvenTo == h.incarnation
		if next := noted(d.record, request, proven); !proto.Equal(next, d.record) {
			h.store(key, next)
			d.record = next
		}
		d.sure = d.sure || proven
		if d.run != request.Stamp.Run {
			d.run = request.Stamp.Run
			h.stamps.callNewRun(request.Disk, d.run)
		}
		if epoch := request.Lineage.GetEpoch(); request.WantsFirm && d.firmFor != epoch {
			d.firmFor, d.firmAt = epoch, h.stamps.request()
		}
	})
	return &wire.NoteReply{
		Record: d.record, Run: h.incarnation, Sure: d.sure,
		Ended: h.stamps.ended(), NotFirm: request.WantsFirm && !h.stamps.isWitnessed(d.firmAt),
	}, err
}

// noted returns a record with a request's stamp added. That stamp stands for those that the sender's
// disk holds, since any copy of the disk which has it has them too.
func noted(record *wire.WitnessRecord, request *wire.NoteRequest, proven bool) *wire.WitnessRecord {
	stamps := slices.DeleteFunc(slices.Clone(record.Stamps), func(s *wire.Stamp) bool {
		return s.Run != request.Stamp.Run && holds(request.Held, s)
	})
	return &wire.WitnessRecord{Stamps: withStamp(stamps, request.Stamp), Complete: record.Complete || proven}
}

// holds reports whether stamps has s, or a later stamp of the same run.
func holds(stamps []*wire.Stamp, s *wire.Stamp) bool {
	return slices.ContainsFunc(stamps, func(own *wire.Stamp) bool { return own.Run == s.Run && own.Count >= s.Count })
}

// withStamp returns stamps that hold s. If it has to add s, s is the last of a new slice.
func withStamp(stamps []*wire.Stamp, s *wire.Stamp) []*wire.Stamp {
	if holds(stamps, s) {
		return stamps
	}
	return append(slices.DeleteFunc(slices.Clone(stamps), func(own *wire.Stamp) bool { return own.Run == s.Run }), s)
}

// readMessage fills m from a key, and leaves it empty if there is no such key.
func readMessage[M proto.Message](d disk, key []byte, m M) M {
	if err := d.read(key, func(value []byte) { must(proto.Unmarshal(value, m)) }); !errors.Is(err, pebble.ErrNotFound) {
		must(err)
	}
	return m
}

// store writes a key with a sync, under the watch for a stalled disk.
func (h *Host) store(key []byte, m proto.Message) {
	h.watch(&h.writes, func() {
		commit(h.disk, pebble.Sync, func(b *pebble.Batch) { must(b.Set(key, encode(m), nil)) })
	})
}
