package rig

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/bits"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

const (
	pairsPerScan = 50_000 // so that a huge table is read by many scans at once
	scansPerCore = 4
	tableGlob    = "table-*"

	// The scan of a table of under tinyTable bytes is mostly a wait for round trips.
	tinyTable        = 32 << 10
	tinyScansPerCore = 32
)

// ReadBack reads, through the client, every table of a backup that was restored with the prefix. It
// fails unless each is ready and holds exactly the pairs that the backup's seed gives.
func (r *Rig) ReadBack(ctx context.Context, b Backup, prefix string) error {
	_, err := ReadBack(ctx, r.Client, b.Dataset, prefix, Part{0, 1})
	return err
}

// ReadBackUnwritten is [Rig.ReadBack] for the keys that clients have not written since.
func (r *Rig) ReadBackUnwritten(ctx context.Context, d *gen.Dataset, written func(table int, key []byte) bool) error {
	_, err := readBack(ctx, r.Client, d, "", Part{0, 1}, written)
	return err
}

// A Part is one of Count even shares of some work, so that several machines can do it. Index is from 0.
type Part struct{ Index, Count int64 }

// Has reports whether the part has the item at a position, of those from 0 to total-1. A part's
// items are neighbours.
func (p Part) Has(position, total int64) bool {
	high, low := bits.Mul64(uint64(position), uint64(p.Count))
	index, _ := bits.Div64(high, low, uint64(total))
	return int64(index) == p.Index
}

// ReadBack is one part of [Rig.ReadBack], on any cluster. It returns the number of pairs that it
// compared. The first part also checks the list of tables.
func ReadBack(ctx context.Context, c *client.Client, d *gen.Dataset, prefix string, part Part) (pairs int64, _ error) {
	return readBack(ctx, c, d, prefix, part, noneWritten)
}

func noneWritten(int, []byte) bool { return false }

func readBack(ctx context.Context, c *client.Client, d *gen.Dataset, prefix string, part Part, written func(int, []byte) bool) (pairs int64, _ error) {
	if part.Index == 0 {
		if err := checkListed(ctx, c, d, prefix); err != nil {
			return 0, err
		}
	}
	// A scan weighs one more than its pairs, so that those of empty tables have places too.
	var position, total int64
	for t := range d.Tables {
		total += d.Keys(t) + max(1, (d.Keys(t)+pairsPerScan-1)/pairsPerScan)
	}
	scans, scanCtx := errgroup.WithContext(ctx)
	perCore := scansPerCore
	if d.Bytes/int64(max(d.Tables, 1)) < tinyTable {
		perCore = tinyScansPerCore
	}
	scans.SetLimit(perCore * runtime.GOMAXPROCS(0))
	for t := 0; t < d.Tables && scanCtx.Err() == nil; t++ {
		for start := int64(0); start == 0 || start < d.Keys(t); start += pairsPerScan {
			end := min(start+pairsPerScan, d.Keys(t))
			if part.Has(position, total) {
				pairs += end - start
				scans.Go(func() error {
					name := prefix + d.TableName(t)
					if err := compare(c.Scan(scanCtx, name, span(d, t, start, end)), d, t, start, end, written); err != nil {
						return fmt.Errorf("read back %s: %w", name, err)
					}
					return nil
				})
			}
			position += end - start + 1
		}
	}
	return pairs, cmp.Or(scans.Wait(), ctx.Err())
}

func checkListed(ctx context.Context, c *client.Client, d *gen.Dataset, prefix string) error {
	var listed int
	for table, err := range c.Tables(ctx, prefix+tableGlob) {
		if err != nil {
			return fmt.Errorf("list the tables: %w", err)
		}
		if _, known := d.TableIndex(strings.TrimPrefix(table.Name, prefix)); !known || table.State != client.StateReady {
			return fmt.Errorf("table %s is %s; want only the backup's tables, all ready", table.Name, table.State)
		}
		listed++
	}
	if listed != d.Tables {
		return fmt.Errorf("%d tables are listed, and the backup has %d", listed, d.Tables)
	}
	return nil
}

// VerifyReplicas has the cluster recompute the checksums of a restored backup on every replica, which
// ReadBack, reading from leaders, does not reach.
func (r *Rig) VerifyReplicas(ctx context.Context, b Backup, prefix string) error {
	var tables []*api.VerifiedTable
	stream, err := r.Admin.Verify(ctx, &api.VerifyRequest{Tables: []string{prefix + tableGlob}})
	if err == nil {
		err = rpc.Receive(stream, func(page *api.VerifyResponse) { tables = append(tables, page.Tables...) })
	}
	if err != nil {
		return fmt.Errorf("verify the replicas: %w", err)
	}
	var sum backup.Totals
	for _, table := range tables {
		if table.Problem != "" || !table.MatchesBackup {
			return fmt.Errorf("verify the replicas: table %s: %s", table.Name, cmp.Or(table.Problem, "it differs from the backup"))
		}
		sum.Add(backup.Totals{Keys: table.Keys, Bytes: table.Bytes, Checksum: table.Checksum})
	}
	if sum != b.Totals {
		return fmt.Errorf("the replicas hold %+v, and the backup %+v", sum, b.Totals)
	}
	return nil
}

// span returns the keys from pair start up to pair end. A table's spans leave no key out, so a stray
// key is found wherever it is.
func span(d *gen.Dataset, t int, start, end int64) (keys client.Range) {
	if start > 0 {
		keys.Start, _ = d.Pair(t, start)
	}
	if end < d.Keys(t) {
		keys.End, _ = d.Pair(t, end)
	}
	return keys
}

// compare checks that a scan yields exactly the pairs of table t that are numbered from start to end-1. It ignores written keys.
func compare(scan iter.Seq2[client.Pair, error], d *gen.Dataset, t int, start, end int64, written func(int, []byte) bool) error {
	next, stop := iter.Pull2(func(yield func(key, value []byte) bool) {
		for key, value := range d.PairRange(t, start, end) {
			if !written(t, key) && !yield(key, value) {
				return
			}
		}
	})
	defer stop()
	for got, err := range scan {
		if err == nil && written(t, got.Key) {
			continue
		}
		switch key, value, more := next(); {
		case err != nil:
			return err
		case !more || bytes.Compare(got.Key, key) < 0:
			return fmt.Errorf("key %q is not in the backup, or came twice", got.Key)
		case !bytes.Equal(got.Key, key):
			return fmt.Errorf("key %q is missing", key)
		case !bytes.Equal(got.Value, value):
			return fmt.Errorf("key %q has the wrong value", key)
		}
	}
	if key, _, more := next(); more {
		return fmt.Errorf("key %q is missing", key)
	}
	return nil
}
