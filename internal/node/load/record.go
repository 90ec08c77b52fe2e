package load

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// recordPrefix starts the Loader's keys in the log DB.
const recordPrefix = 'l'

// record says that a replica is loaded. It is written once its span's content is durable.
type record struct {
	Shard, Replica, Epoch uint64
	Span                  keys.Span
	Stored                int64
	Rewritten             int64 `json:",omitempty"` // the stored bytes, if the files were rewritten
	// Outside is what the shard's slices add to their table's totals beyond the span.
	Outside  backup.Totals `json:",omitzero"`
	Digest   []byte
	ReadBack *backup.Totals // nil if this replica has not read back
}

func recordKey(shard, replica uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{recordPrefix}, shard), replica)
}

func (l *Loader) save(rec *record) error {
	value, err := json.Marshal(rec)
	if err != nil {
		return err
	}
	return l.Engine.LogDB().Set(recordKey(rec.Shard, rec.Replica), value, pebble.Sync)
}

func (l *Loader) erase(r *replica, sync bool) error {
	return l.Engine.LogDB().Delete(recordKey(r.shardID, r.id), &pebble.WriteOptions{Sync: sync})
}

// reclaim claims the span of each record. A span that is claimed already was handed over to a group.
func (l *Loader) reclaim() (err error) {
	it, err := l.Engine.LogDB().NewIter(&pebble.IterOptions{LowerBound: []byte{recordPrefix}, UpperBound: []byte{recordPrefix + 1}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	for it.First(); it.Valid(); it.Next() {
		rec := new(record)
		if err := json.Unmarshal(it.Value(), rec); err != nil {
			return fmt.Errorf("record %x: %w", it.Key(), err)
		}
		r := &replica{shardID: rec.Shard, id: rec.Replica, span: rec.Span, record: rec}
		if r.lease, err = l.Engine.Claim(rec.Span); errors.Is(err, engine.ErrOverlap) {
			err = l.erase(r, true)
		} else if err == nil {
			l.replicas[rec.Shard] = r
		}
		if err != nil {
			return err
		}
	}
	return nil
}
