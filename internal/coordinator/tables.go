package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/balance"
	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/keys"
	"github.com/longshore-db/longshore/internal/parallel"
	"github.com/longshore-db/longshore/internal/pb"
)

// changePatience is how long a table change waits for a shard that is down, before it says so.
const changePatience = 15 * time.Second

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
	if r.Since == 0 {
		unlock := l.rlock()
		r.Since = l.view.Revision()
		unlock()
	}
	for began := time.Now(); ctx.Err() == nil; {
		commands, done, stuck := l.nextChange(r)
		switch {
		case done:
			return &api.ChangeTableResponse{}, nil
		case stuck != nil && time.Since(began) > changePatience:
			return nil, refusal(stuck)
		case len(commands) > 0:
			l.naming.RLock()
			err := l.propose(commands...)
			l.naming.RUnlock()
			if err == nil {
				continue
			}
			if !errors.Is(err, catalog.ErrBusy) && !errors.Is(err, catalog.ErrStale) {
				return nil, refusal(err)
			}
			parallel.Sleep(ctx, 20*time.Millisecond)
		default:
			wait, cancel := context.WithTimeout(ctx, beat)
			_ = l.await(wait, func() bool { return l.changeDone(r) }) // the next pass sees what happened
			cancel()
		}
		if l.ctx.Err() != nil {
			return nil, l.notLeader()
		}
	}
	return nil, ctx.Err()
}

func checkChange(r *api.ChangeTableRequest) error {
	if r.Token == 0 {
		r.Token = rand.Uint64() | 1
	}
	switch r.Action {
	case api.ChangeTableRequest_ACTION_CREATE, api.ChangeTableRequest_ACTION_DROP:
		return backup.CheckTableName(r.Name)
	case api.ChangeTableRequest_ACTION_RENAME:
		return errors.Join(backup.CheckTableName(r.Name), backup.CheckTableName(r.NewName))
	}
	return fmt.Errorf("unknown table action %v", r.Action)
}

func (l *leader) changeDone(r *api.ChangeTableRequest) bool {
	id, begun := l.view.Changed(r.Token)
	t := l.view.Table(id)
	return begun && (t == nil || t.State == pb.TableRecord_READY)
}

// nextChange returns the commands that a table change needs now. stuck names a shard that holds it up.
func (l *leader) nextChange(r *api.ChangeTableRequest) (commands []*pb.Command, done bool, stuck error) {
	defer l.rlock()()
	v := l.view
	if l.changeDone(r) {
		return nil, true, nil
	}
	id, begun := v.Changed(r.Token)
	if t := v.Named(r.Name); !begun && t != nil {
		id = t.Id
	}
	shards := slices.Collect(v.ShardsIn(keys.TableSpan(id)))
	// A new table must not be put in a shard that can never serve it.
	if home := v.Home(); !begun && r.Action == api.ChangeTableRequest_ACTION_CREATE && home != nil {
		shards = []*pb.Shard{home}
	}
	for _, s := range shards {
		if s.Published && v.Lost(s) && !s.Lost {
			commands = append(commands, &pb.Command{Kind: &pb.Command_Waive{Waive: catalog.At(s)}})
		} else if v.Down(s) && !s.Lost {
			stuck = fmt.Errorf("unavailable: shard %d of table %q cannot commit (%s); bring its nodes back, "+
				"or give them up with `longshore recover --gone NODE`, then repeat the command", s.Id, r.Name, v.Note(s))
		}
	}
	if !begun {
		change := &pb.ChangeTable{Request: r}
		if r.Action == api.ChangeTableRequest_ACTION_CREATE {
			change.Nodes = balance.NewRound(v).Team(0)
		}
		commands = append(commands, &pb.Command{Kind: &pb.Command_ChangeTable{ChangeTable: change}})
	}
	return commands, false, stuck
}
