package coordinator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// changeTimeout is how long a table change waits for a shard that is down or busy, before it says so.
const changeTimeout = 15 * time.Second

// ChangeTable implements api.AdminServer.
func (c *coordinator) ChangeTable(ctx context.Context, r *api.ChangeTableRequest) (*api.ChangeTableResponse, error) {
	if err := checkChange(r); err != nil {
		return nil, invalid(err)
	}
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	if err := l.informed(ctx); err != nil {
		return nil, err
	}
	if caller := rpc.Caller(ctx); caller != nil && !caller.Scope.All() && l.versions.InUse() >= scopesTokens {
		r = proto.CloneOf(r) // the audit log has the caller's token
		r.Token = ownToken(caller.Name, r)
	}
	l.findShown(r.Tables)
	return once(ctx, l, r, func() (*api.ChangeTableResponse, error) {
		return &api.ChangeTableResponse{}, l.changeTable(ctx, r)
	})
}

// scopesTokens is the cluster version from which every leader uses ownToken, so that a repeat finds the first try under any of them.
const scopesTokens = 7

// ownToken returns the token under which a limited client's change is recorded. It differs for each caller and change,
// so a token that has been used before brings no answer that was meant for another, and that may name other tables.
func ownToken(caller string, r *api.ChangeTableRequest) uint64 {
	sum := sha256.New()
	fmt.Fprintf(sum, "%q %d %d %q %q", caller, r.Token, r.Action, r.Name, r.NewName)
	for _, t := range r.Tables {
		fmt.Fprintf(sum, " %d %q", t.Id, t.Name)
	}
	return binary.BigEndian.Uint64(sum.Sum(nil)) | 1
}

// findShown turns the ids that a client has been shown into those under which the tables are stored.
// The id that a table had before it was replaced in place becomes that of no table.
func (l *leader) findShown(tables []*api.NamedTable) {
	defer l.rlock()()
	var stored map[uint64]uint64
	for _, t := range tables {
		if record := l.view.Table(t.Id); record != nil {
			if record.ClientID() != t.Id {
				t.Id = math.MaxInt64
			}
			continue
		}
		if stored == nil {
			stored = map[uint64]uint64{}
			for record := range l.view.TablesIn(keys.TablesSpan(0, l.view.TableMark())) {
				stored[record.ShownId] = record.Id
			}
		}
		t.Id = cmp.Or(stored[t.Id], t.Id)
	}
}

// changeTable begins a change unless an earlier try has, and waits until it is complete.
func (l *leader) changeTable(ctx context.Context, r *api.ChangeTableRequest) error {
	var busy error // why the catalog last put the change off
	var progress changeProgress
	for began := time.Now(); ctx.Err() == nil && l.ctx.Err() == nil; {
		commands, done, stuck := l.nextChange(r)
		switch obstacle := cmp.Or(stuck, busy); {
		case done && r.Action == api.ChangeTableRequest_ACTION_CREATE:
			return l.markTable(ctx, r)
		case done:
			return nil
		case obstacle != nil && time.Since(began) > changeTimeout:
			return l.giveUpChange(r, obstacle)
		case len(commands) > 0:
			busy = l.proposeInRound(ctx, func() []*pb.Command {
				commands, _, _ := l.nextChange(r) // a shard may have gone down meanwhile
				return commands
			})
			switch {
			case errors.Is(busy, catalog.ErrBusy), errors.Is(busy, catalog.ErrStale):
				parallel.Sleep(ctx, 20*time.Millisecond)
			case l.overtaken(r, busy):
				busy = nil
			case errors.Is(busy, catalog.ErrForgotten):
				return api.Errorf(api.Reason_REASON_OUTCOME_UNKNOWN, "%v", busy)
			case busy != nil:
				return tableRefusal(l.unlessDisputed(busy))
			}
		default:
			if stall := l.stalled(r, &progress); stall != nil {
				return l.giveUpChange(r, stall)
			}
			busy = nil
			wait, cancel := context.WithTimeout(ctx, beat)
			_ = l.awaitChange(wait, began, func() bool { return l.changeDone(r) }) // the next pass sees what happened
			cancel()
		}
	}
	return context.Canceled
}

// markTable ends a create by waiting until the table's shard has stored that it exists.
func (l *leader) markTable(ctx context.Context, r *api.ChangeTableRequest) error {
	id := l.host.Answer(r.Token).GetTable()
	mark := []*pb.Command{{Kind: &pb.Command_MarkTable{MarkTable: id}}}
	if err := l.proposeInRound(l.ctx, func() []*pb.Command { return mark }); err != nil { // even if the caller has left
		return err
	}
	wait, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	if l.awaitChange(wait, time.Now(), func() bool { return !l.view.AwaitsMarker(id) }) == nil {
		return nil
	}
	if ctx.Err() != nil || l.ctx.Err() != nil {
		return context.Canceled
	}
	return l.giveUpChange(r, fmt.Errorf("the shard of table %q cannot commit; `longshore shards` says why", r.Name))
}

// giveUpChange refuses a change that has not begun. One that has cannot be taken back, and says so.
func (l *leader) giveUpChange(r *api.ChangeTableRequest, obstacle error) error {
	if l.host.Answer(r.Token).GetTable() != 0 {
		return api.Errorf(api.Reason_REASON_OUTCOME_UNKNOWN, "not finished: the change has begun, and will complete by itself, but is held up: %v", obstacle)
	}
	return api.Errorf(api.Reason_REASON_GAVE_UP, "unavailable: %v; nothing was changed", obstacle)
}

// tableRefusal gives the catalog's refusal of a table change the reason that a request for a key would have.
// Applications act on those, and take a plain refusal of a create to mean that the table is there.
func tableRefusal(err error) error {
	switch {
	case errors.Is(err, catalog.ErrNameTaken):
		return (&api.Failure{Reason: api.Reason_REASON_REFUSED, NameTaken: true}).Errorf("%v", err)
	case errors.Is(err, catalog.ErrFrozen):
		return api.Errorf(api.Reason_REASON_FROZEN, "%v", err)
	case errors.Is(err, catalog.ErrRestoring):
		return api.Errorf(api.Reason_REASON_BEING_RESTORED, "%v", err)
	case errors.Is(err, catalog.ErrTooFewNodes):
		return api.Errorf(api.Reason_REASON_GAVE_UP, "%v", err)
	}
	return err
}

func checkChange(r *api.ChangeTableRequest) error {
	r.Token = jobs.TokenOrNew(r.Token)
	if len(r.Tables) > 0 {
		noID := slices.ContainsFunc(r.Tables, func(t *api.NamedTable) bool { return t.Id == 0 })
		if r.Action != api.ChangeTableRequest_ACTION_DROP || r.Name != "" || noID {
			return errors.New("only a drop takes a list of tables, each with its id, and then no name")
		}
		return nil
	}
	switch r.Action {
	case api.ChangeTableRequest_ACTION_CREATE, api.ChangeTableRequest_ACTION_DROP:
		return backup.CheckTableName(r.Name)
	case api.ChangeTableRequest_ACTION_RENAME:
		return errors.Join(backup.CheckTableName(r.Name), backup.CheckTableName(r.NewName))
	}
	return fmt.Errorf("unknown table action %v", r.Action)
}

// changed returns the table that r has been applied to, if it has. The caller holds the lock.
func (l *leader) changed(r *api.ChangeTableRequest) (table uint64, begun bool) {
	table = l.view.Recall(r.Token).GetTable()
	return table, table != 0
}

func (l *leader) changeDone(r *api.ChangeTableRequest) bool {
	_, begun := l.changed(r)
	return begun && !slices.ContainsFunc(l.changing(r), func(t *pb.TableRecord) bool { return t.State != pb.TableRecord_READY })
}

// changing returns the tables that r applies to and that still exist. The caller holds the lock.
func (l *leader) changing(r *api.ChangeTableRequest) (tables []*pb.TableRecord) {
	switch id, begun := l.changed(r); {
	case len(r.Tables) > 0:
		for _, listed := range r.Tables {
			if t := l.view.Table(listed.Id); t.GetName() == listed.Name { // no error may name another table
				tables = append(tables, t)
			}
		}
	case begun:
		tables = append(tables, l.view.Table(id))
	default:
		tables = append(tables, l.view.Named(r.Name))
	}
	return slices.DeleteFunc(tables, func(t *pb.TableRecord) bool { return t == nil })
}

// nextChange returns the commands that a table change needs now. stuck names a shard that holds it up.
func (l *leader) nextChange(r *api.ChangeTableRequest) (commands []*pb.Command, done bool, stuck error) {
	defer l.rlock()()
	v := l.view
	if l.changeDone(r) {
		return nil, true, nil
	}
	_, begun := l.changed(r)
	var shards []*pb.Shard
	names := map[uint64]string{} // by shard: one of the tables that it holds
	for _, t := range l.changing(r) {
		for s := range v.ShardsIn(keys.TableSpan(t.Id)) {
			if names[s.Id] == "" {
				shards, names[s.Id] = append(shards, s), t.Name
			}
		}
	}
	// A new table must not be put in a shard that can never serve it.
	if home := v.Home(); !begun && r.Action == api.ChangeTableRequest_ACTION_CREATE && home != nil {
		shards = []*pb.Shard{home}
	}
	for _, s := range shards {
		name := cmp.Or(r.Name, names[s.Id])
		review := v.ReviewWaiver(s)
		if review != nil {
			commands = append(commands, review)
		}
		switch {
		case review.GetWaive() != nil || v.Waived(s):
		case v.Availability(s) == health.Down:
			stuck = fmt.Errorf("shard %d of table %q cannot commit (%s); bring its nodes back, "+
				"or give them up with `longshore recover --gone NODE`", s.Id, name, v.Note(s))
		case s.Lost:
			stuck = fmt.Errorf("shard %d of table %q was lost, and has yet to be repaired (%s)", s.Id, name, v.Note(s))
		case !begun && r.Action == api.ChangeTableRequest_ACTION_RENAME && v.LacksRoomForOrders(s): // a drop may free that room
			stuck = fmt.Errorf("shard %d of table %q may have no room to commit (%s); free some space", s.Id, name, v.Note(s))
		}
	}
	// A drop or rename that began now would hide its table until the shard is back.
	if !begun && (stuck == nil || r.Action == api.ChangeTableRequest_ACTION_CREATE) {
		change := &pb.ChangeTable{Request: proto.CloneOf(r), DropUnreported: true}
		change.Request.Since = l.since(r)
		if r.Action == api.ChangeTableRequest_ACTION_CREATE {
			change.Nodes = balance.NewRound(v).Team(0)
		}
		commands = append(commands, &pb.Command{Kind: &pb.Command_ChangeTable{ChangeTable: change}})
	}
	return commands, false, stuck
}
