package keptlog

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

const (
	// recentBytes bounds the records that are remembered. A keeper that is further behind gets a checkpoint.
	recentBytes = 16 << 20
	// recordOverhead is roughly what a record takes in memory besides its encoding.
	recordOverhead = 256
	// messageBytes is the size at which a record, or a message of records, is ended and the next begun.
	messageBytes = 1 << 20
)

// recent holds the last records applied. Followers remember them too, so that after a failover
// a keeper that lags a little does not need a checkpoint.
type recent struct {
	mu      sync.Mutex
	records []*keeperpb.Record // consecutive
	bytes   int
}

func weight(record *keeperpb.Record) int { return proto.Size(record) + recordOverhead }

func (r *recent) add(record *keeperpb.Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.bytes > recentBytes {
		r.bytes -= weight(r.records[0])
		r.records[0], r.records = nil, r.records[1:]
	}
	r.records, r.bytes = append(r.records, record), r.bytes+weight(record)
}

func (r *recent) clear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.records, r.bytes = nil, 0
}

// after returns one message's worth of the records that follow head, or none if the first is not remembered.
func (r *recent) after(head *keeperpb.Head) (records []*keeperpb.Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.records) == 0 || head.GetIndex()+1 < r.records[0].Index {
		return nil
	}
	first := head.GetIndex() + 1 - r.records[0].Index
	if first >= uint64(len(r.records)) || !keeper.Follows(head, r.records[first]) {
		return nil
	}
	size := 0
	for _, record := range r.records[first:] {
		if size += weight(record); size > messageBytes && len(records) > 0 {
			break
		}
		records = append(records, record)
	}
	return records
}
