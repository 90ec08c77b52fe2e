package whole_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

func TestBulkWritesAreCompressedAndOutlastFaults(t *testing.T) {
	whole.RunSeeds(t, 2, func(w *whole.World) {
		const table, pairs = "bulk", 600
		c := w.NewCluster("main", 4)
		c.Run("table", "create", table)
		kv := c.Client()
		defer kv.Close()
		pair := func(i int) (key, value []byte) {
			return fmt.Appendf(nil, "%08d", i), []byte(strings.Repeat(fmt.Sprint("row ", i), 1+i%40))
		}
		// A load can be repeated, since each key has one value.
		load := func(number int) (bytes int64, err error) {
			writer := kv.NewWriter(w.Context())
			for i := number * pairs; i < (number+1)*pairs && err == nil; i++ {
				key, value := pair(i)
				bytes, err = bytes+int64(len(key)+len(value)), writer.Put(table, key, value)
			}
			return bytes, errors.Join(err, writer.Flush())
		}
		_, err := load(0)
		w.Must(err)
		time.Sleep(10 * time.Second) // for the traffic of start-up to end
		before := w.Network.Traffic().Bytes
		bytes, err := load(1)
		w.Must(err)
		if sent := w.Network.Traffic().Bytes - before; sent > 2*bytes {
			w.Errorf("a load of %d bytes sent %d, as if its followers got all of it", bytes, sent)
		}

		ctx, stop := context.WithCancel(w.Context())
		loads := 2
		var loading sync.WaitGroup
		loading.Go(func() {
			for parallel.Sleep(ctx, time.Second) {
				if _, err := load(loads); err == nil {
					loads++
				}
			}
		})
		c.Inflict(time.Minute, whole.Faults...)
		stop()
		loading.Wait()
		w.Within(time.Minute, func() error { _, err := load(loads); return err })

		read := 0
		for got, err := range kv.Scan(w.Context(), table, client.Range{}) {
			w.Must(err)
			if key, value := pair(read); string(got.Key) != string(key) || string(got.Value) != string(value) {
				w.Fatalf("pair %d is %s, with %.40s", read, got.Key, got.Value)
			}
			read++
		}
		if read != (loads+1)*pairs {
			w.Errorf("%d loads left %d pairs", loads+1, read)
		}
		w.Within(5*time.Minute, func() error { return c.Start("verify").Err() })
	})
}

func TestAWriterOfManyTablesGivesUpAfterOneTimeout(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, data := w.Store.Generate("seed", gen.TinyTables(200, 1))
		c := w.NewCluster("main", 3)
		c.Run("restore", url)
		db := c.Client(client.WithTimeout(10 * time.Second))
		defer db.Close()
		c.Nodes().Each((*whole.Machine).Kill)
		began, writer := time.Now(), db.NewWriter(w.Context())
		for table := range data.Tables {
			w.Must(writer.Put(data.TableName(table), []byte("k"), nil))
		}
		failure, _ := errors.AsType[*client.WriteError](writer.Flush())
		if took := time.Since(began); failure == nil || len(failure.Failed) != data.Tables || took > 25*time.Second {
			w.Errorf("after %v of simulated time, it gave %v", took, failure)
		}
		c.Nodes().Each((*whole.Machine).Start)
	})
}
