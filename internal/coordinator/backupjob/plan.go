// Package backupjob is the pure core of a backup, which copies tables as of one moment.
//
// A backup reads top to bottom:
//
//	plan.go      choose the tables, and divide them into pieces by shard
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
	Tables []*pb.TableRecord // by id
	// Pieces are in key order, and cover each table exactly once.
	Pieces []*pb.Piece
	Shards int64
	Bytes  int64 // an estimate, made by Place
	// NotRestored lists the tables that match, and have no data to back up yet.
	NotRestored backup.Missing
	// NotSelected counts the tables that match no pattern.
	NotSelected int64
	// Excluded lists the others that the request leaves out.
	Excluded backup.Missing

	layout *catalog.Catalog // that it was made from
	match  func(name string) bool
	shares []float64 // each piece's part of its shard's size
}

// NewPlan plans a backup of the ready tables that match any of the request's patterns,
// or of all if there is none. Unless the error is Refused, it is worth trying again.
func NewPlan(layout *catalog.Catalog, r *api.BackupRequest) (*Plan, error) {
	patterns := r.Tables
	globs, err := layout.Globs(patterns)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNothing, err)
	}
	exclude, err := layout.Globs(r.Exclude)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNothing, err)
	}
	// Even a partial backup must know what it lacks.
	if err := layout.CheckListed(globs); err != nil {
		return nil, err
	}
	included := func(name string) bool { return len(patterns) == 0 || globs.Match(name) }
	match := func(name string) bool { return name != "" && included(name) && !exclude.Match(name) }
	p := &Plan{layout: layout, match: match}
	var names, notRestored, excluded []string
	for t := range layout.TablesIn(allTables) {
		switch {
		case t.Staged: // the table that it is to replace is backed up
		case t.State == pb.TableRecord_RENAMING && (match(t.Name) || match(t.NewName)):
			return nil, fmt.Errorf("table %q is being renamed", t.Name)
		case t.Shown() == pb.TableRecord_READY && match(t.Name):
			p.Tables, names = append(p.Tables, t), append(names, t.Name)
		case (t.Shown() == pb.TableRecord_RESTORING || t.State == pb.TableRecord_FAILED) && match(t.Name):
			notRestored = append(notRestored, t.Name)
		case t.State == pb.TableRecord_CREATING || t.State == pb.TableRecord_DROPPING:
		case included(t.Name):
			excluded = append(excluded, t.Name)
		default:
			p.NotSelected++
		}
	}
	if err := globs.CheckMatched(slices.Values(slices.Concat(names, excluded))); err != nil {
		return nil, fmt.Errorf("%w: %w that is ready; `longshore tables` lists them", ErrNothing, err)
	}
	slices.Sort(excluded)
	for _, name := range excluded {
		p.Excluded.Add(name)
	}
	if len(names) == 0 && len(excluded) > 0 {
		return nil, fmt.Errorf("%w: --exclude leaves no table that is ready", ErrNothing)
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("%w: the cluster has no table that is ready", ErrNothing)
	}
	slices.Sort(notRestored)
	for _, name := range notRestored {
		p.NotRestored.Add(name)
	}
	if len(notRestored) > 0 && !r.AllowPartial {
		return nil, fmt.Errorf("%w: it would lack %v whose restore has failed or not finished; "+
			"finish the restore, select other --tables, or pass --allow-partial", ErrPartial, p.NotRestored)
	}
	return p, p.divide(layout)
}

func (p *Plan) divide(layout *catalog.Catalog) error {
	var shard *pb.Shard
	var piece *pb.Piece
	var whole float64
	for _, t := range p.Tables {
		rest := keys.TableSpan(t.Id)
		for s := range layout.ShardsIn(rest) {
			if !s.Span().Contains(rest.Start) {
				break
			}
			span := s.Span().Intersect(rest)
			if s != shard {
				shard, piece, whole = s, nil, shardWeight(layout, s)
				p.Shards++
			}
			if piece == nil || len(piece.Tables) == pieceTables {
				piece = &pb.Piece{Number: int64(len(p.Pieces)), Shard: s.Id, Start: span.Start}
				p.Pieces, p.shares = append(p.Pieces, piece), append(p.shares, 0)
			}
			p.shares[piece.Number] += weight(t) / whole
			piece.End, piece.Tables = span.End, append(piece.Tables, &pb.PieceTable{Id: t.Id, Name: t.Name})
			rest.Start = span.End
		}
		if string(rest.Start) != string(rest.End) {
			return fmt.Errorf("part of table %q is in no shard", t.Name)
		}
	}
	return nil
}

// weight guesses a table's share of a shard from its size when it was restored.
func weight(t *pb.TableRecord) float64 { return float64(t.StoredBytes + 1) }

func shardWeight(layout *catalog.Catalog, s *pb.Shard) (all float64) {
	for t := range layout.TablesIn(s.Span()) {
		all += weight(t)
	}
	return all
}

// Stands fails if a table that matches has been made, dropped or renamed since the plan
// was. Given a layout from after the marks, it proves that none was at the cut.
func (p *Plan) Stands(layout *catalog.Catalog) error {
	for _, t := range p.Tables {
		if now := layout.Table(t.Id); now.GetState() != pb.TableRecord_READY || now.GetVersion() != t.Version {
			return fmt.Errorf("table %q was dropped or renamed", t.Name)
		}
	}
	for t := range layout.TablesIn(allTables) {
		was := p.layout.Table(t.Id) // one that was still being restored is already in NotRestored
		isNew := was.GetName() != t.Name || was.GetState() == pb.TableRecord_CREATING || was.GetStaged()
		exists := t.State == pb.TableRecord_READY || t.State == pb.TableRecord_RESTORING || t.State == pb.TableRecord_FAILED
		if isNew && exists && !t.Staged && p.match(t.Name) {
			return fmt.Errorf("table %q is new", t.Name)
		}
	}
	return nil
}

// Held is a piece and the nodes that pin it.
type Held struct {
	*pb.Piece
	Nodes []string // the shard's leader first, when the cut is taken
	// CopiedBy is a node that has already copied it, if any.
	CopiedBy string
}

// Place returns who is to pin each piece, or why no cut can be taken now. It calls yield now and then, and
// the view may change during that call: it may anyway before the pieces are pinned.
func (p *Plan) Place(v *health.View, yield func() error) ([]*Held, error) {
	held := make([]*Held, len(p.Pieces))
	for i, piece := range p.Pieces {
		if (i+1)%health.PieceShards == 0 {
			if err := yield(); err != nil {
				return nil, err
			}
		}
		s := v.Shard(piece.Shard)
		if s == nil || s.Reshaping() {
			return nil, fmt.Errorf("shard %d is splitting or merging", piece.Shard)
		}
		if !v.Serves(s) {
			return nil, fmt.Errorf("shard %d, which holds table %q, is unavailable: %s", s.Id, piece.Tables[0].Name, cmp.Or(v.Note(s), "it has no leader"))
		}
		leader, _ := v.Leader(s)
		held[i] = &Held{Piece: piece, Nodes: []string{leader.Node}}
		for _, r := range s.Members() {
			if v.Runs(s, r) && !r.Late && r.Node != leader.Node {
				held[i].Nodes = append(held[i].Nodes, r.Node)
			}
		}
		stored, _ := v.Sizes(s)
		piece.Bytes = int64(p.shares[i] * float64(stored))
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
