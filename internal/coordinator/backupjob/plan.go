// Package backupjob is the pure core of a backup, which copies tables as of one moment.
//
// A backup reads top to bottom:
//
//	plan.go      choose the tables, and divide them into pieces by shard
//	changes.go   choose only the shards that have changed since the last point
//	batches.go   share out the pieces whose written keys are known
//	audit.go     choose the shards to compare all the same
//	board.go     share the pieces among the replicas that pinned them
//	holders.go   know which nodes the snapshot cannot do without
//	manifest.go  join the copied pieces into a manifest; name the objects
//	progress.go  describe all this to the operator
//
// Package upload explains why the pinned pairs are one cut, and the catalog
// keeps the job's phase.
package backupjob

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// pieceTables bounds the size of a piece's messages.
const pieceTables = 1024

// ErrNothing means that a backup's patterns do not select what they should. Waiting will not help.
var ErrNothing = errors.New("nothing to back up")

// ErrPartial means that a selected table has no data to back up, and the request does not allow that.
var ErrPartial = errors.New("the backup would be incomplete")

// Refused reports whether an error of NewPlan is the request's own, so that trying again will not help.
func Refused(err error) bool { return errors.Is(err, ErrNothing) || errors.Is(err, ErrPartial) }

var allTables = keys.TablesSpan(0, math.MaxUint64)

// Plan is what one attempt backs up.
type Plan struct {
	census
	// Pieces cover each table exactly once, in key order. If Changes is set, they only cover some shards, in any order.
	Pieces []*pb.Piece
	// Changes is set if the plan leaves out the shards that are as they were at the last point.
	Changes *TableChanges
	Shards  int64
	Bytes   int64 // an estimate, made by Place

	layout   *catalog.Catalog // that it was made from
	included func(name string) bool
	match    func(name string) bool
	added    map[uint64]bool // shards
	isNew    map[uint64]bool // by table: a piece has only new ones or none, since they are stored in other ways
	unbased  bool            // Changes is yet to be filled in
	shares   []float64       // each piece's part of its shard's size
}

// A census sorts a cluster's tables by what a backup does with them.
type census struct {
	// Tables counts those that it holds, and NotSelected those that match no pattern.
	Tables, NotSelected int64
	// NotRestored lists the tables that match, and have no data to back up yet.
	NotRestored backup.Missing
	// Excluded lists the others that the request leaves out.
	Excluded backup.Missing

	notRestored, excluded map[uint64]string // all their names, by id
	// late has the ready tables that count as not restored, since no point has had the time to store them.
	late map[uint64]bool
}

// NewPlan plans a backup of the ready tables that match any of the request's patterns,
// or of all if there is none. Unless the error is Refused, it is worth trying again.
// Each pattern must match a table, unless the patterns are those that a standing backup has been using.
func NewPlan(layout *catalog.Catalog, b *pb.BackupRecord, inUse ...string) (*Plan, error) {
	p, err := Survey(layout, b, inUse...)
	if err != nil {
		return nil, err
	}
	for t := range p.Selected {
		if err := p.addTable(t); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// Survey is [NewPlan] without the pieces.
func Survey(layout *catalog.Catalog, b *pb.BackupRecord, inUse ...string) (*Plan, error) {
	p, globs, err := emptyPlan(layout, b.Request)
	if err != nil {
		return nil, err
	}
	var names []string
	for t := range layout.TablesIn(allTables) {
		if err := p.checkNamed(t); err != nil {
			return nil, err
		}
		if p.count(t, 1); p.selects(t) {
			names = append(names, t.Name)
		}
	}
	known := catalog.HasPoints(b) || len(inUse) > 0 && slices.Equal(inUse, b.Request.Tables)
	if err := globs.CheckMatched(slices.Values(slices.AppendSeq(names, maps.Values(p.excluded)))); err != nil && !known {
		return nil, fmt.Errorf("%w: %w that is ready; `longshore tables` lists them", ErrNothing, err)
	}
	p.listLeftOut()
	if err := p.checkSelection(b); err != nil {
		return nil, err
	}
	return p, nil
}

func emptyPlan(layout *catalog.Catalog, r *api.BackupRequest) (*Plan, backup.Globs, error) {
	globs, err := layout.Globs(r.Tables)
	if err != nil {
		return nil, globs, fmt.Errorf("%w: %w", ErrNothing, err)
	}
	exclude, err := layout.Globs(r.Exclude)
	if err != nil {
		return nil, globs, fmt.Errorf("%w: %w", ErrNothing, err)
	}
	p := &Plan{layout: layout, added: map[uint64]bool{}, census: census{notRestored: map[uint64]string{}, excluded: map[uint64]string{}}}
	p.included = func(name string) bool { return len(r.Tables) == 0 || globs.Match(name) }
	p.match = func(name string) bool { return name != "" && p.included(name) && !exclude.Match(name) }
	return p, globs, layout.CheckListed(globs) // even a partial backup must know what it lacks
}

// selects reports whether the backup holds a table. t may be nil. For a staged one, it holds the table that is to be replaced.
func (p *Plan) selects(t *pb.TableRecord) bool {
	return t != nil && !t.Staged && t.Shown() == pb.TableRecord_READY && !p.late[t.Id] && p.match(t.Name)
}

// checkNamed fails if a table, which may be nil, is between two names.
func (p *Plan) checkNamed(t *pb.TableRecord) error {
	if t != nil && !t.Staged && t.State == pb.TableRecord_RENAMING && (p.match(t.Name) || p.match(t.NewName)) {
		return fmt.Errorf("table %q is being renamed", t.Name)
	}
	return nil
}

// count adds a table, which may be nil, to the census. A sign of -1 takes it out.
func (p *Plan) count(t *pb.TableRecord, sign int64) {
	list := func(names map[uint64]string) {
		if names[t.Id] = t.Name; sign < 0 {
			delete(names, t.Id)
		}
	}
	switch {
	case t == nil || t.Staged:
	case p.selects(t):
		p.Tables += sign
	case (t.Shown() == pb.TableRecord_RESTORING || t.State == pb.TableRecord_FAILED || p.late[t.Id] && t.Shown() == pb.TableRecord_READY) && p.match(t.Name):
		list(p.notRestored)
	case t.State == pb.TableRecord_CREATING || t.State == pb.TableRecord_DROPPING:
	case p.included(t.Name):
		list(p.excluded)
	default:
		p.NotSelected += sign
	}
}

func (c *census) listLeftOut() {
	list := func(names map[uint64]string) (missing backup.Missing) {
		for _, name := range slices.Sorted(maps.Values(names)) {
			missing.Add(name)
		}
		return missing
	}
	c.NotRestored, c.Excluded = list(c.notRestored), list(c.excluded)
}

// checkSelection fails if the job may not store what the census has found. A standing backup that has
// begun goes on with partial points, or one restore would leave the other tables' writes unprotected.
func (c *census) checkSelection(b *pb.BackupRecord) error {
	switch {
	case c.Tables == 0 && c.Excluded.Count > 0:
		return fmt.Errorf("%w: --exclude leaves no table that is ready", ErrNothing)
	case c.Tables == 0 && c.NotSelected > 0:
		return fmt.Errorf("%w: --tables matches no table that is ready", ErrNothing)
	case c.Tables == 0:
		return fmt.Errorf("%w: the cluster has no table that is ready", ErrNothing)
	case c.NotRestored.Count > 0 && !b.Request.AllowPartial && !catalog.HasPoints(b):
		return fmt.Errorf("%w: it would lack %v whose restore has failed or not finished, or that a standby keeps hidden; "+
			"finish the restore, select other --tables, or pass --allow-partial", ErrPartial, c.NotRestored)
	}
	return nil
}

// addTable adds all the shards of a table.
func (p *Plan) addTable(t *pb.TableRecord) error {
	rest := keys.TableSpan(t.Id)
	for s := range p.layout.ShardsIn(rest) {
		if !s.Span().Contains(rest.Start) {
			break
		}
		p.AddShard(s)
		rest.Start = s.Span().Intersect(rest).End
	}
	if string(rest.Start) != string(rest.End) {
		return fmt.Errorf("part of table %q is in no shard", t.Name)
	}
	return nil
}

// AddShard adds pieces for the selected tables in a shard of the plan's layout, unless it has them.
func (p *Plan) AddShard(s *pb.Shard) {
	if p.added[s.Id] {
		return
	}
	p.added[s.Id] = true
	var piece *pb.Piece
	first, whole := len(p.Pieces), 0.0
	for t := range p.layout.TablesIn(s.Span()) {
		if whole += weight(t); !p.selects(t) || !s.Span().Overlaps(keys.TableSpan(t.Id)) {
			continue
		}
		span := s.Span().Intersect(keys.TableSpan(t.Id))
		if piece == nil {
			p.Shards++
		}
		if piece == nil || len(piece.Tables) == pieceTables || p.isNew[t.Id] != p.isNew[piece.Tables[0].Id] {
			piece = &pb.Piece{Number: int64(len(p.Pieces)), Shard: s.Id, Start: span.Start}
			p.Pieces, p.shares = append(p.Pieces, piece), append(p.shares, 0)
		}
		p.shares[piece.Number] += weight(t)
		piece.End, piece.Tables = span.End, append(piece.Tables, &pb.PieceTable{Id: t.Id, Name: t.Name})
	}
	for i := first; i < len(p.Pieces); i++ {
		p.shares[i] /= whole
	}
}

// LeaveOut takes some of [TableChanges.New] out of the census. Later plans leave them out too, until they are readmitted.
func (p *Plan) LeaveOut(tables []*pb.TableRecord) {
	p.notRestored, p.late = maps.Clone(p.notRestored), maps.Collect(maps.All(p.late))
	for _, t := range tables {
		p.count(t, -1)
		p.late[t.Id] = true
		p.count(t, 1)
	}
	p.listLeftOut()
}

// LeavesOut reports whether [Plan.LeaveOut] has been given a table.
func (p *Plan) LeavesOut(table uint64) bool { return p.late[table] }

// Lacks reports whether it has been given any.
func (p *Plan) Lacks() bool { return len(p.late) > 0 }

// Selected yields the records of the tables in the plan's census.
func (p *Plan) Selected(yield func(*pb.TableRecord) bool) {
	p.layout.TablesIn(allTables)(func(t *pb.TableRecord) bool { return !p.selects(t) || yield(t) })
}

// Forget frees what [Plan.Next] does not need.
func (p *Plan) Forget() { p.Pieces, p.Changes, p.added, p.shares = nil, nil, nil, nil }

// weight guesses a table's share of a shard from its size when it was restored.
func weight(t *pb.TableRecord) float64 { return float64(t.StoredBytes + 1) }

// Stands fails if a table that matches has been made, opened, dropped or renamed since the plan
// was. Given a layout from after the cut, it proves that none was at its moment.
func (p *Plan) Stands(layout *catalog.Catalog) error {
	for _, from := range []*catalog.Catalog{p.layout, layout} {
		for t := range from.TablesIn(allTables) {
			if err := p.tableStands(p.layout.Table(t.Id), layout.Table(t.Id)); err != nil {
				return err
			}
		}
	}
	return nil
}

// tableStands compares a table's records, of which either may be nil.
func (p *Plan) tableStands(was, now *pb.TableRecord) error {
	if was == now {
		return nil
	}
	if p.selects(was) && (now == nil || now.State != pb.TableRecord_READY || now.Version != was.Version) {
		return fmt.Errorf("table %q was dropped or renamed", was.Name)
	}
	if p.selects(now) && !p.selects(was) {
		return fmt.Errorf("table %q is new", now.Name)
	}
	// One that is still being restored is already in NotRestored.
	isNew := was.GetName() != now.GetName() || was.GetState() == pb.TableRecord_CREATING || was.GetStaged()
	exists := now != nil && (now.State == pb.TableRecord_READY || now.State == pb.TableRecord_RESTORING || now.State == pb.TableRecord_FAILED)
	if isNew && exists && !now.Staged && p.match(now.Name) {
		return fmt.Errorf("table %q is new", now.Name)
	}
	return nil
}

// Held is a piece and the nodes that pin it.
type Held struct {
	*pb.Piece
	Nodes []string
	// CopiedBy is a node that has already copied it, if any.
	CopiedBy string
	// Knowing are those of Nodes that know which of its keys have been written since the parent point.
	Knowing []string
	// Since has those that know them since something else, by the base that names it: see [pb.CutResponse].
	Since map[uint64][]string
	// Recovered says that its shard has been recovered from one copy, which may have lacked a standby's last patches. Since is then empty.
	Recovered bool
}

// Place returns who is to pin each piece from the given one on, or why no cut can be taken now. It calls yield now and then, and
// the view may change during that call: it may anyway before the pieces are pinned.
func (p *Plan) Place(v *health.View, from int, yield func() error) ([]*Held, error) {
	held := make([]*Held, len(p.Pieces)-from)
	for i, piece := range p.Pieces[from:] {
		if (i+1)%health.PieceShards == 0 {
			if err := yield(); err != nil {
				return nil, err
			}
		}
		s := v.Shard(piece.Shard)
		if s == nil || s.Reshaping() {
			return nil, fmt.Errorf("shard %d is splitting or merging", piece.Shard)
		}
		if !v.MayServe(s) {
			return nil, fmt.Errorf("shard %d, which holds table %q, is unavailable: %s", s.Id, piece.Tables[0].Name, cmp.Or(v.Note(s), "it has no leader"))
		}
		leader, _ := v.Leader(s)
		held[i] = &Held{Piece: piece, Recovered: s.RecoveredGen != 0}
		for _, r := range s.Members() {
			if (r == leader || v.Runs(s, r) && !r.Late) && !slices.Contains(held[i].Nodes, r.Node) {
				held[i].Nodes = append(held[i].Nodes, r.Node)
			}
		}
		stored, _ := v.Sizes(s)
		piece.Bytes = int64(p.shares[piece.Number] * float64(stored))
		p.Bytes += piece.Bytes
	}
	return held, nil
}

// FileSize returns the size of the data files for one piece of a backup. A restore splits between
// files, so a small backup needs small ones to spread over a large cluster. A piece is divided
// evenly, with a little to spare, so that it does not end with a sliver.
func FileSize(backupBytes, pieceBytes int64) int64 {
	usual := min(max(backupBytes/2048, 256<<10), 32<<20)
	files := max((pieceBytes+usual/2)/usual, 1)
	return max(pieceBytes/files*33/32, usual)
}

// With adds a node's word that it has the piece. h may be nil.
func (h *Held) With(node string, has *pb.HeldPiece) *Held {
	if h == nil {
		h = &Held{Piece: has.Piece}
	}
	if h.Nodes = append(h.Nodes, node); has.Copied {
		h.CopiedBy = node
	}
	return h
}
