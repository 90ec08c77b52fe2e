package restores

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/jobs/parts"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/diff"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A diff is no job: it lasts as long as its call, and the catalog knows nothing of it. Each response says how far it has come, so
// the caller can have another leader carry on.

const (
	// comparesVersion is the first cluster version in which every node compares.
	comparesVersion = 6
	// defaultPatience is how long a shard may fail a diff, and quietTrouble how long before the caller is told.
	defaultPatience = time.Minute
	quietTrouble    = 5 * time.Second
	// rowsAtOnce bounds the tables in one response.
	rowsAtOnce = 1024
)

// CheckDiff refuses a request that is wrong in itself, and normalizes any other.
func CheckDiff(r *api.DiffRequest) error {
	source := sourceRequest(r)
	if err := Check(source); err != nil {
		return err
	}
	r.Url, r.Mirrors, r.Token = source.Url, source.Mirrors, source.Token
	if err := checkRange(r.Start, r.End); err != nil {
		return err
	} else if r.TimeoutMs < 0 {
		return errors.New("a timeout cannot be negative")
	}
	_, err := backup.Selection{Include: r.Tables, Exclude: r.Exclude}.Matcher()
	return cmp.Or(err, proto.Unmarshal(r.Position, new(pb.DiffPosition)))
}

// sourceRequest returns a restore of the backup that a diff is with.
func sourceRequest(r *api.DiffRequest) *api.RestoreRequest {
	return &api.RestoreRequest{
		Url: r.Url, Mirrors: r.Mirrors, Point: r.Point, AsOfUnixMs: r.AsOfUnixMs, Tables: r.Tables, Exclude: r.Exclude,
		Plaintext: r.Plaintext, RateLimit: r.RateLimit, Token: r.Token,
	}
}

// A differ is one call of [Runner.Diff].
type differ struct {
	*Runner
	r      *api.DiffRequest
	source *api.RestoreRequest
	at     *pb.DiffPosition // of the last response
	send   func(*api.DiffResponse) error
}

// Diff sends the writes that would turn live tables into a backup's.
func (rn *Runner) Diff(ctx context.Context, r *api.DiffRequest, send func(*api.DiffResponse) error) error {
	d := &differ{Runner: rn, r: r, source: sourceRequest(r), at: new(pb.DiffPosition), send: send}
	if err := proto.Unmarshal(r.Position, d.at); err != nil {
		return err
	} else if rn.Versions.InUse() < comparesVersion {
		return errors.New("nodes of the fifth release cannot compare tables; run `longshore upgrade finish` first")
	} else if err := rn.CheckHasKey(); err != nil && !r.Plaintext {
		return err
	}
	choice := choiceOf(d.source)
	if d.at.Digest != nil {
		choice = repository.Choice{ID: d.at.Point}
	}
	found, err := rn.locateChoice(ctx, d.source, choice)
	if err != nil {
		return err
	} else if d.at.Digest != nil && !bytes.Equal(d.at.Digest, found.digest) {
		return errors.New("the backup at the URL has changed since the comparison began")
	}
	d.at.Point, d.at.Digest = found.point, found.digest
	hold := repository.Hold{Kind: repository.DiffHold, Owner: fmt.Sprintf("%016x", r.Token), Attempt: d.at.Calls}
	d.at.Calls++
	first := &api.DiffResponse{Point: found.point, Warnings: found.unreadable}
	if found.point != "" {
		defer rn.atEach(context.WithoutCancel(ctx), found.urls, holdTimeout, func(ctx context.Context, store objstore.RetryingStore) error {
			return hold.Release(ctx, store)
		})
		// Without a hold a prune can only fail the diff, so that needs no consent.
		first.Warnings = append(first.Warnings, pointWarnings(found.root.Point, found.urls, rn.holdAt(ctx, hold, found.root, found.urls, holdTimeout))...)
	}
	if missing := found.root.Missing; missing.Count > 0 {
		first.Warnings = append(first.Warnings, fmt.Sprintf("the backup is partial, and lacks %v", missing))
	}
	if err := d.respond(first); err != nil {
		return err
	}
	found.suspects = new(suspects)
	err = rn.openComparison(ctx, d.source, found, hold, func(c *comparison) error { return d.run(ctx, c) })
	if warnings := rn.reportRot(ctx, d.source, found); len(warnings) > 0 {
		err = cmp.Or(err, d.respond(&api.DiffResponse{Warnings: warnings}))
	}
	return err
}

func (d *differ) respond(response *api.DiffResponse) (err error) {
	if response.Position, err = proto.Marshal(d.at); err != nil {
		return err
	}
	return d.send(response)
}

func (d *differ) run(ctx context.Context, c *comparison) error {
	if err := d.Informed(ctx); err != nil {
		return err
	}
	layout := d.Layout()
	report, err := d.choose(ctx, c, layout)
	if err != nil {
		return err
	}
	live := make([]*pb.TableRecord, len(report.Ranges))
	for i, r := range report.Ranges {
		if name := d.r.Prefix + r.Want.Name; r.Was.Name == "" {
			if err := d.checkAbsent(name); err != nil {
				return err
			}
			continue
		}
		switch live[i] = layout.Named(d.r.Prefix + r.Want.Name); live[i].Shown() {
		case pb.TableRecord_READY:
		case pb.TableRecord_RESTORING, pb.TableRecord_FAILED:
			return fmt.Errorf("table %q is not restored, so it cannot be compared; finish its restore, or leave it out with --exclude", live[i].Name)
		default:
			return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: table %q is being replaced, dropped or renamed", live[i].Name)
		}
	}
	if len(d.at.Key) > 0 {
		if len(live) == 0 || report.Ranges[0].Want.Name != d.at.Table || live[0].GetId() != d.at.Id || live[0].GetVersion() != d.at.Version {
			return fmt.Errorf("table %q: %w since the comparison began", d.r.Prefix+d.at.Table, parts.ErrTableChanged)
		}
		report.Ranges[0].Start, report.Result = d.at.Key, diff.ResultOf(d.at.Result)
	}
	work := compareWork(d.pathsTo(c.found), &pb.CompareRequest{Source: c.source, CountOnly: d.r.CountOnly})
	work.Take = func(part *parts.Part, node string, response *pb.CompareResponse) ([]byte, error) {
		c.noteSuspects(node, response)
		rows, done, err := report.Take(&part.Pair, response)
		if err != nil {
			return nil, err
		}
		if err := d.sendRows(rows[:max(0, len(rows)-1)]); err != nil {
			return nil, err
		}
		at := d.at
		at.Table, at.Id, at.Version, at.Key, at.Result = report.Ranges[part.Range].Want.Name, part.Table, part.Version, response.Next, report.Result.Message()
		if done {
			at.Table += "\x00"
		} else if len(at.Key) == 0 {
			at.Key = part.Want.End
		}
		return response.Next, d.respond(&api.DiffResponse{Tables: rows[max(0, len(rows)-1):], DownloadedBytes: response.DownloadedBytes})
	}
	var told time.Time
	work.Failed = func(part *parts.Part, err error, lasted time.Duration) error {
		if lasted >= cmp.Or(time.Duration(d.r.TimeoutMs)*time.Millisecond, defaultPatience) {
			return &parts.Error{Part: *part, Err: err}
		} else if lasted < quietTrouble || time.Since(told) < defaultPatience {
			return nil
		}
		told = time.Now()
		return d.respond(&api.DiffResponse{Warnings: []string{pb.Sendable(fmt.Sprintf("table %q is waiting: %v", d.r.Prefix+report.Ranges[part.Range].Want.Name, err))}})
	}
	err = parts.Run(ctx, d, c.parts(ctx, report.Ranges, live), work)
	if failed, ok := errors.AsType[*parts.Error](err); ok {
		return fmt.Errorf("table %q cannot be compared: %s", d.r.Prefix+report.Ranges[failed.Range].Want.Name, failed.Error())
	} else if err != nil {
		return err
	}
	return d.sendRows(report.Rest())
}

// checkAbsent fails if a restore may be about to list a table that the layout lacks.
func (d *differ) checkAbsent(name string) error {
	if jobs.Get(d, func(v *health.View) bool { return v.MayClaim(name) }) {
		return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: a restore is claiming its table names, and %q may be one", name)
	}
	return nil
}

// choose returns the report for the tables that are left.
func (d *differ) choose(ctx context.Context, c *comparison, layout *catalog.Catalog) (*diff.Report, error) {
	var patterns []string
	for _, pattern := range d.r.Tables {
		patterns = append(patterns, backup.QuoteGlob(d.r.Prefix)+pattern)
	}
	globs, err := backup.CompileGlobs(patterns)
	if err != nil {
		return nil, err
	} else if err := layout.CheckListed(globs); err != nil {
		return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: %v", err)
	}
	var live []backup.Table
	for name, id := range layout.NamesFrom(d.r.Prefix + "\x00") {
		own, under := strings.CutPrefix(name, d.r.Prefix)
		if !under {
			break
		} else if t := layout.Table(id); t.State != pb.TableRecord_CREATING {
			live = append(live, backup.Table{Name: own})
		}
	}
	report, err := diff.NewReport(ctx, d.r, c.want, live, d.at.Table)
	return report, d.explainNoMatch(ctx, d.source, c.found, err)
}

// sendRows sends tables that the backup lacks.
func (d *differ) sendRows(rows []*api.TableDiff) error {
	for some := range slices.Chunk(rows, rowsAtOnce) {
		d.at.Table, d.at.Key = strings.TrimPrefix(some[len(some)-1].Name, d.r.Prefix)+"\x00", nil
		if err := d.respond(&api.DiffResponse{Tables: some}); err != nil {
			return err
		}
	}
	return nil
}

// compareWork returns the work of comparing parts, but for Take and Failed. first begins each call.
func compareWork(store jobs.StorePaths, first *pb.CompareRequest) parts.Work[pb.CompareRequest, pb.CompareResponse] {
	return parts.Work[pb.CompareRequest, pb.CompareResponse]{
		Store: store,
		Open: func(ctx context.Context, conn grpc.ClientConnInterface) (grpc.BidiStreamingClient[pb.CompareRequest, pb.CompareResponse], error) {
			stream, err := pb.NewComparisonsClient(conn).Compare(ctx)
			if err == nil {
				_ = stream.Send(first) // Recv has any error
			}
			return stream, err
		},
		Request: func(_ *parts.Part, message *pb.TablePart) *pb.CompareRequest {
			return &pb.CompareRequest{Part: message}
		},
	}
}
