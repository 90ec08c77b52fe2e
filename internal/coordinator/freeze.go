package coordinator

import (
	"context"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
)

// Freeze implements api.AdminServer.
func (c *coordinator) Freeze(ctx context.Context, r *api.FreezeRequest) (*api.FreezeResponse, error) {
	r.Token = jobs.TokenOrNew(r.Token)
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	defer l.follow(r)() // however many other commands are answered while it waits
	err = l.informed(ctx)
	if err == nil && !r.Unfreeze && !r.Now && !jobs.Get(l.host, (*health.View).Frozen) { // while clients can still write
		err = l.explain(ctx, l.backups.CatchUp(ctx))
	}
	if err != nil {
		return nil, err
	}
	stored, frozen := jobs.Get(l.host, (*health.View).StoredFreezes), jobs.Get(l.host, (*health.View).Frozen)
	if err := l.commitOnce(ctx, r, &pb.Command{Kind: &pb.Command_SetFrozen{SetFrozen: &pb.SetFrozen{Frozen: !r.Unfreeze, Stored: stored}}}); err != nil {
		return nil, err
	}
	if r.Unfreeze && frozen {
		l.host.Read(l.backups.AddPointsNow)
	}
	count, err := l.awaitFreeze(ctx, !r.Unfreeze)
	if err == nil && !r.Unfreeze {
		err = refusal(l.propose(&pb.Command{Kind: &pb.Command_ConfirmFreeze{ConfirmFreeze: count}}))
	}
	return &api.FreezeResponse{FrozenUnixMs: jobs.Get(l.host, (*health.View).FrozenSince)}, err
}

// awaitFreeze returns the count of freezes, once enough nodes have stored it for the cluster to be as wanted. It waits for no node
// that the shards can do without, since a commit needs another member, which passes the count on.
// A freeze also waits for the changes of tables that had begun before it.
func (l *leader) awaitFreeze(ctx context.Context, frozen bool) (count uint64, _ error) {
	l.read(func() {
		for _, s := range l.sessions {
			s.wake.Send()
		}
	})
	changing := l.changingTables()
	waiting, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	var obstacle string
	err := l.await(waiting, func() bool {
		switch count, obstacle = l.view.Freezes(), ""; {
		case l.view.Frozen() != frozen || l.view.StoredFreezes() > count:
			obstacle = "another command has undone this one"
			return true
		case frozen:
			changing = slices.DeleteFunc(changing, func(id uint64) bool { return !mayStillChange(l.view.Table(id)) })
			if s, nodes := l.view.MayStillWrite(); s != nil {
				obstacle = fmt.Sprintf("the cluster refuses writes, but shard %d may still take some, since %s cannot be told; "+
					"bring those nodes back and run the command again", s.Id, units.Some(nodes))
			} else if len(changing) > 0 {
				obstacle = fmt.Sprintf("the cluster refuses writes, but table %q is still being created, opened, dropped or renamed; "+
					"`longshore shards` says what that waits for. Run the command again, or `longshore unfreeze`", l.view.Table(changing[0]).Name)
			}
		case len(l.view.Unaware()) > 0:
			obstacle = "the cluster takes writes again, but " + units.Some(l.view.Unaware()) + " may not have heard of that"
		}
		return obstacle == ""
	})
	if obstacle != "" && ctx.Err() == nil && l.ctx.Err() == nil {
		return 0, api.Errorf(api.Reason_REASON_OUTCOME_UNKNOWN, "%s", obstacle)
	}
	return count, l.explain(ctx, err)
}

// mayStillChange reports whether a table has a change under way that a freeze does not stop. t may be nil.
func mayStillChange(t *pb.TableRecord) bool {
	return catalog.Changing(t) || t.GetUnreported() && t.Standby == 0 // as a cancelled restore leaves it
}

// changingTables returns the ids of such tables.
func (l *leader) changingTables() (ids []uint64) {
	layout := l.host.Layout()
	for t := range layout.TablesIn(keys.TablesSpan(0, layout.TableMark())) {
		if mayStillChange(t) {
			ids = append(ids, t.Id)
		}
	}
	return ids
}
