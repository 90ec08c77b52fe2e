package engine

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
)

func TestTheLargestValueDoesNotDoubleItsBatch(t *testing.T) {
	one := newWriteBatch(nil, []keys.Write{{Key: keys.Encode(1, []byte("k")), Value: make([]byte, backup.MaxValue)}})
	batch := openSwept(t, vfs.NewMem()).newBatch([]writeBatch{one})
	check(t, addWrite(batch, one.writes[0]))
	if size := cap(batch.Repr()); size > one.size*9/8 {
		t.Errorf("the batch takes %d bytes", size)
	}
	check(t, batch.Close())
}

func TestAwaitFlushesWaitsForASlowFlush(t *testing.T) {
	var armed atomic.Bool
	stuck, released := make(chan struct{}), make(chan struct{})
	e := openSwept(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, dataDir+"/") && strings.HasSuffix(op.Path, ".sst") && armed.Swap(false) {
			close(stuck)
			<-released
		}
		return nil
	})))
	check(t, e.data.Set(keys.Encode(1, []byte("k")), nil, nil))
	armed.Store(true)
	flushed := must(e.data.AsyncFlush())
	<-stuck
	brief, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if e.AwaitFlushes(brief); brief.Err() == nil {
		t.Error("it returned while the flush was stuck")
	}
	close(released)
	e.AwaitFlushes(t.Context())
	<-flushed
}
