package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

const (
	firstBackoff = 50 * time.Millisecond
	maxBackoff   = 2 * time.Second

	// Under the rewrite_small_files policy, files are rewritten if their mean is under smallFile.
	smallFile = 256 << 10

	// Pebble keeps several copies of each file's first and last key, in memory and in its MANIFEST. So files
	// are also rewritten if those keys average over longBounds bytes, and over 1/boundsRatio of their file.
	longBounds  = 1 << 10
	boundsRatio = 256
)

// order is what a worker was started for. A new epoch or a stopped job interrupts the worker.
type order struct {
	shard  *pb.Shard
	job    *job
	policy *api.Policy
}

// rewrites reports whether a shard's files are copied into one, or else attached where they lie.
func (o order) rewrites(c *content) bool {
	files := int64(len(c.dataFiles()))
	if files > 1 && c.bounds > max(files*longBounds, c.size/boundsRatio) {
		return true
	}
	if o.policy.GetRewriteSmallFiles() {
		return files > 1 && c.size < files*smallFile
	}
	return !o.policy.GetAttachTinyFiles() && plan.Rewrites(files, c.size)
}

// start has a worker load a pending replica once it is listed, and returns the worker's context.
func (l *Loader) start(r *replica, listed <-chan *content) context.Context {
	o := order{r.shard, r.job, r.job.order.GetPolicy()}
	return l.work(r, func(ctx context.Context) {
		select {
		case c := <-listed:
			l.retry(ctx, r, func() error { return l.load(ctx, r, o, c) })
		case <-ctx.Done():
		}
	})
}

// load makes one attempt to take a listed replica to its report.
func (l *Loader) load(ctx context.Context, r *replica, o order, c *content) error {
	rewritten := o.rewrites(c)
	var outside backup.Totals
	if r.record != nil && bytes.Equal(r.record.Digest, c.digest) {
		outside = r.record.Outside
	} else {
		if err := l.unload(r); err != nil {
			return err
		}
		d, err := l.fetch(ctx, r, o, c)
		if err != nil {
			return err
		}
		l.locked(func() { l.behind.shards++; l.behind.bytes += c.size })
		defer l.locked(func() { l.behind.shards--; l.behind.bytes -= c.size; l.poke() })
		if damage, err := l.findDamage(ctx, r, o, d); err != nil || damage != nil {
			l.blame(ctx, r, damage)
			return err
		}
		// A pack whose sync has failed may have lost any of its writes.
		if err := d.pack.sync(); err != nil {
			l.discard(r)
			return err
		}
		if err := l.attach(ctx, r, o, d); err != nil {
			return l.handleVerifyFailure(ctx, r, err)
		}
		if outside, err = l.applyChanges(ctx, r.lease, o, d); err != nil {
			if errors.Is(err, errLocalCopy) {
				l.discard(r)
			}
			return l.handleVerifyFailure(ctx, r, err)
		}
		rewritten = rewritten || d.foreign
	}
	if err := l.resupply(ctx, r, o, c); err != nil {
		return err
	}
	rec := &record{Shard: r.shardID, Replica: r.id, Epoch: c.epoch, Span: r.span, Stored: c.size, Digest: c.digest, Outside: outside}
	var reads bool
	// No SHA-256 covers a rewritten file, so each replica reads its own back.
	l.locked(func() { reads = r.active() && (r.readsBack() || rewritten) })
	if reads {
		totals, err := l.readBack(ctx, r.lease, c, outside, c.readsBackByFile(o))
		if err != nil {
			return l.handleVerifyFailure(ctx, r, err)
		}
		rec.ReadBack = &totals
	}
	if rewritten {
		size, err := r.lease.Size(ctx)
		if err != nil {
			return l.handleVerifyFailure(ctx, r, err)
		}
		rec.Rewritten = size.Stored
	}
	if err := l.save(rec); err != nil {
		return err
	}
	if r.download != nil {
		r.download.pack.cool()
	}
	l.locked(func() {
		r.record = rec
		l.report(r)
	})
	return nil
}

// resupply downloads the files of a loaded replica again, if a peer needs them.
func (l *Loader) resupply(ctx context.Context, r *replica, o order, c *content) (err error) {
	var needed bool
	if l.locked(func() { needed = r.needed }); needed {
		if _, err = l.fetch(ctx, r, o, c); err == nil {
			l.locked(func() { r.needed = false })
		}
	}
	return err
}

func (l *Loader) attach(ctx context.Context, r *replica, o order, d *download) error {
	span := o.shard.Span()
	lease, err := l.Engine.Claim(span)
	// A dropped replica may not have let go of the span yet.
	for errors.Is(err, engine.ErrOverlap) && parallel.Sleep(ctx, firstBackoff) {
		lease, err = l.Engine.Claim(span)
	}
	if err != nil {
		return err
	}
	l.locked(func() { r.lease, r.span = lease, span })
	if len(d.dataFiles()) == 0 {
		return nil
	}
	files := make([]engine.File, len(d.dataFiles()))
	for i := range files {
		f := &d.files[i]
		files[i] = engine.File{Table: f.table, Offset: f.offset, Size: f.Size, FirstKey: f.FirstKey, LastKey: f.LastKey}
		if d.readsBackByFile(o) && !d.foreign {
			files[i].Summary = &engine.Summary{SHA256: [32]byte(f.Sha256), Totals: f.Totals.Plain(), XXH3: f.xxh3}
		}
	}
	if d.foreign {
		return lease.Convert(d.pack.file, files)
	}
	if o.rewrites(d.content) {
		return lease.AttachCopy(d.pack.file, files)
	}
	return lease.Attach(d.pack.file, files)
}

// handleVerifyFailure handles a failure to attach or read back. The next attempt finds out whether the backup is
// to blame, except when the same tables keep reading back wrong with nothing else to explain it.
func (l *Loader) handleVerifyFailure(ctx context.Context, r *replica, cause error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	var failedChecks int
	l.locked(func() {
		if !errors.Is(cause, engine.ErrDiskFull) {
			r.failedChecks++
		}
		failedChecks = r.failedChecks
	})
	if err := l.unload(r); err != nil {
		return err
	}
	if wrong, ok := errors.AsType[mismatch](cause); ok && failedChecks >= damageConfirmations {
		l.blame(ctx, r, wrong)
		return nil
	}
	return cause
}

// blame ends a load with damage, if there is any and it is still about the ordered epoch.
func (l *Loader) blame(ctx context.Context, r *replica, damage []*pb.Damage) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if damage != nil && ctx.Err() == nil {
		l.Log.Error("the backup is damaged", "shard", r.shardID, "tables", len(damage), "first", damage[0].Reason)
		if r.damage = damage; r.urgency() == pb.Urgency_URGENCY_NOW {
			r.flaw, r.flawed = damage[0].Reason, time.Now()
		}
		l.report(r)
	}
}

// unload deletes the replica's record and then, unless it was taken, its data.
func (l *Loader) unload(r *replica) error {
	if r.lease == nil {
		return nil
	}
	var taken bool
	l.locked(func() {
		if taken = r.taken; !taken && r.record != nil {
			r.record = nil // from here on, Take fails
			l.report(r)
		}
	})
	if taken {
		return ErrNotLoaded
	}
	if err := l.erase(r, true); err != nil {
		return err
	}
	if err := r.lease.Release(); err != nil {
		return err
	}
	l.locked(func() {
		if r.suspect && r.damage == nil {
			r.failedChecks = max(r.failedChecks, 1)
		}
		r.lease, r.suspect = nil, false
	})
	return nil
}

// tidy removes whatever the replica holds and should not. Only Close interrupts it.
func (l *Loader) tidy(r *replica) {
	var lease, download, taken bool
	l.locked(func() { lease, download, taken = r.staleLease(), r.staleDownload(), r.taken })
	l.retry(l.ctx, r, func() error {
		switch {
		case !lease:
			return nil
		case !taken:
			return l.tidying.do(l.ctx, func() error { return l.unload(r) })
		}
		// The group's record is earlier in the same log, so this needs no sync.
		err := l.erase(r, false)
		if err == nil {
			l.locked(func() { r.lease, r.record = nil, nil })
		}
		return err
	})
	if download {
		l.discard(r)
	}
}

// discard forgets the replica's download. The engine keeps the pack for as long as it is attached.
func (l *Loader) discard(r *replica) {
	d := r.download
	if d == nil {
		return
	}
	l.locked(func() {
		r.download = nil
		if !r.loaded() && l.ctx.Err() == nil {
			l.report(r)
		}
	})
	if err := d.pack.close(); err != nil {
		l.Log.Warn("cannot discard a download", "shard", r.shardID, "error", err)
	}
}

// retry calls step until it succeeds or ctx ends, noting its failures as the replica's trouble.
func (l *Loader) retry(ctx context.Context, r *replica, step func() error) {
	for tries := 0; ; tries++ {
		err := step()
		if err == nil || ctx.Err() != nil {
			return
		}
		l.Log.Warn("cannot load a shard; will try again", "shard", r.shardID, "error", err)
		l.locked(func() {
			r.failures.add(time.Now(), fmt.Errorf("load shard %d: %w", r.shardID, err))
			if j := r.queue; j != nil && !slices.Contains(j.retrying, r) {
				j.retrying = append(j.retrying, r)
			}
		})
		if !parallel.Sleep(ctx, backoff(tries)) {
			return
		}
	}
}

// backoff is how long to wait after the given number of earlier failures.
func backoff(tries int) time.Duration {
	d := min(firstBackoff<<min(tries, 16), maxBackoff)
	return d/2 + rand.N(d)
}
