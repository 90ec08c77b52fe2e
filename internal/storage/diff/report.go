package diff

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// ResponseBytes is the weight of the writes at which a response ends.
const ResponseBytes = 256 << 10

// Respond has compare run a comparison, and sends its writes and its result in messages of bounded size.
func Respond(countOnly bool, send func(*pb.CompareResponse) error, compare func(*Comparison) error) error {
	work, response, weight := new(Comparison), new(pb.CompareResponse), int64(0)
	var sent []byte // the key up to which responses have been sent
	flush := func(next []byte) error {
		if next != nil && bytes.Equal(next, sent) { // each response covers some key
			return nil
		}
		sent = next
		full := response
		full.Next, full.Result = next, work.Result.Message()
		work.Result, response, weight = Result{}, new(pb.CompareResponse), 0
		return send(full)
	}
	work.Reached = flush
	work.Emit = func(c *backup.Change) error {
		if countOnly {
			return nil
		}
		response.Writes = append(response.Writes, &api.Write{Key: bytes.Clone(c.Key), Value: bytes.Clone(c.Value), Delete: c.Deleted})
		if weight += c.Weight(); weight < ResponseBytes {
			return nil
		}
		if next := After(c.Key); before(next, work.Want.End) { // the last response too must cover some key
			return flush(next)
		}
		return nil
	}
	if err := compare(work); err != nil {
		return err
	}
	for _, s := range work.Suspects {
		response.Suspects = append(response.Suspects, &pb.SuspectExtent{Mirror: int32(s.Mirror), Extent: repository.ExtentMessage(s.Extent), Wanted: work.Want.names(s.Extent)})
	}
	return flush(nil)
}

// A Report turns the responses for some tables' parts into the answer to a request for their difference.
type Report struct {
	// Ranges are those to compare, in order.
	Ranges []Range
	// Result is that of the unfinished table so far.
	Result Result

	request *api.DiffRequest
	rows    []*api.TableDiff // of the unfinished tables, in order
}

// NewReport chooses the tables of a backup, and of its other side, that a request selects from a name on. other is sorted, and need
// have only names. It fails with [backup.ErrNoMatch] if a pattern matches no table on either side.
func NewReport(ctx context.Context, r *api.DiffRequest, want *backup.Backup, other []backup.Table, from string) (*Report, error) {
	wanted, err := want.Matching(ctx, patternsOf(r))
	if err != nil {
		return nil, err
	}
	sides := map[string]*Range{}
	for _, t := range wanted {
		sides[t.Name] = &Range{Want: t}
	}
	for _, t := range other {
		if sides[t.Name] == nil {
			sides[t.Name] = new(Range)
		}
		sides[t.Name].Was = t
	}
	names := slices.Sorted(maps.Keys(sides))
	for _, patterns := range [][]string{r.Tables, r.Exclude} {
		globs, err := backup.CompileGlobs(patterns)
		if err == nil {
			err = globs.CheckMatched(slices.Values(names))
		}
		if err != nil {
			return nil, fmt.Errorf("%w on either side", err)
		}
	}
	selected, err := backup.Selection{Include: r.Tables, Exclude: r.Exclude}.Matcher()
	if err != nil {
		return nil, err
	}
	report := &Report{request: r}
	for _, name := range names {
		if name < from || !selected(name) {
			continue
		}
		both, row := sides[name], &api.TableDiff{Name: r.Prefix + name}
		if report.rows = append(report.rows, row); both.Want.Name == "" {
			row.OnlyIn = api.TableDiff_SIDE_FROM
			continue
		} else if both.Was.Name == "" {
			row.OnlyIn = api.TableDiff_SIDE_TO
		}
		both.Start, both.End = r.Start, r.End
		report.Ranges = append(report.Ranges, *both)
	}
	return report, nil
}

// patternsOf returns patterns for all the tables that a request's could match.
func patternsOf(r *api.DiffRequest) []string {
	if len(r.Tables) == 0 {
		return nil
	}
	return slices.Concat(r.Tables, r.Exclude)
}

// Take returns what the response for a part adds to the answer. It also reports whether that ends the part's table.
func (r *Report) Take(part *Pair, response *pb.CompareResponse) (rows []*api.TableDiff, done bool, _ error) {
	rows = r.Rest()
	row, table := r.rows[0], &r.Ranges[part.Range].Want
	r.Result.Add(ResultOf(response.Result))
	if len(response.Next) > 0 || !bytes.Equal(part.Want.End, r.request.End) {
		if len(response.Writes) > 0 {
			rows = append(rows, &api.TableDiff{Name: row.Name, Writes: reported(response.Writes), OnlyIn: row.OnlyIn})
		}
		return rows, false, nil
	}
	if len(r.request.Start)+len(r.request.End) == 0 && r.Result.To != table.Totals {
		return nil, false, fmt.Errorf("%w: the pairs of table %q do not add up to what the manifest gives", backup.ErrDamaged, table.Name)
	}
	sum := r.Result
	row.Writes, row.Done, row.Added, row.Changed, row.Deleted, row.WriteBytes = reported(response.Writes), true, sum.Added, sum.Changed, sum.Deleted, sum.WriteBytes
	row.Keys, row.Bytes, row.SkippedBytes = sum.From.Keys, sum.From.Bytes, sum.SkippedBytes
	r.rows[0], r.rows, r.Result = nil, r.rows[1:], Result{}
	return append(rows, row), true, nil
}

// Rest returns the tables that come before the next range, or after the last. The backup lacks them, so they get no writes.
func (r *Report) Rest() (rows []*api.TableDiff) {
	for ; len(r.rows) > 0 && r.rows[0].OnlyIn == api.TableDiff_SIDE_FROM; r.rows = r.rows[1:] {
		r.rows[0].Done, rows = true, append(rows, r.rows[0])
	}
	return rows
}

// Points answers a request for the writes that turn one point of a repository into another.
func Points(ctx context.Context, r *api.DiffRequest, from, to *backup.Backup, each func([]*api.TableDiff) error) error {
	other, err := from.Matching(ctx, patternsOf(r))
	if err != nil {
		return err
	}
	report, err := NewReport(ctx, r, to, other, "")
	if err != nil {
		return err
	}
	c := &Comparer{Mirrors: []backup.DataReader{to.Data()}}
	err = parallel.Streams(ctx, Walk(ctx, to, from, report.Ranges), Room(), func(p Pair) int64 { return p.Memory() },
		func(ctx context.Context, p Pair, send func(*pb.CompareResponse) error) error {
			return Respond(r.CountOnly, send, func(work *Comparison) error {
				work.Want, work.Was = p.Want, &p.Was
				return c.Compare(ctx, work)
			})
		},
		func(p Pair, response *pb.CompareResponse) error {
			rows, _, err := report.Take(&p, response)
			if err != nil {
				return err
			}
			return each(rows)
		})
	if err != nil {
		return err
	}
	return each(report.Rest())
}

// reported returns the writes as the admin API gives them.
func reported(writes []*api.Write) (out []*api.TableDiff_Write) {
	for _, w := range writes {
		out = append(out, &api.TableDiff_Write{Key: w.Key, Value: w.Value, Delete: w.Delete})
	}
	return out
}
