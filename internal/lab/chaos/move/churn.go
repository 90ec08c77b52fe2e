package move

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/ledger"
)

// notePrefix begins the keys that the operator adds to tables. Each is written once.
const notePrefix = "note-"

// churn is the tables that one operator creates, drops, renames, replaces and writes, one step after another.
// For the ledger they are one key, whose value is all that they hold.
type churn struct {
	names  []string // few, so that they are often reused
	states []churnState
	times  []ledger.Write // of the step to each state
	// repeated has the notes whose first try failed. That may still land, in whichever table then has the name, so they do not count.
	repeated map[string]bool
}

// churnState is the tables, by name.
type churnState map[string]churnTable

type churnTable struct {
	restored backup.Totals // of the pairs other than notes
	notes    []string      // in order
}

func totalsOf(d *gen.Dataset, t int) (totals backup.Totals) {
	for key, value := range d.Pairs(t) {
		totals.AddPair(key, value)
	}
	return totals
}

func newChurn(d *gen.Dataset) churn {
	c := churn{names: []string{"other-a", "other-b"}, states: []churnState{{}}, times: []ledger.Write{{}}, repeated: map[string]bool{}}
	for t := steadyTables; t < tables; t++ {
		c.names, c.states[0][d.TableName(t)] = append(c.names, d.TableName(t)), churnTable{restored: totalsOf(d, t)}
	}
	return c
}

func (c *churn) text(state churnState) (text []byte) {
	for _, name := range slices.Sorted(maps.Keys(state)) {
		notes := slices.DeleteFunc(slices.Clone(state[name].notes), func(note string) bool { return c.repeated[note] })
		text = fmt.Appendf(text, "%s: %v and %s; ", name, state[name].restored, strings.Join(notes, ","))
	}
	return text
}

// check fails unless the tables can be as they were found. Later steps go on from that.
func (c *churn) check(l *ledger.Ledger, found churnState) error {
	writes := slices.Clone(c.times)
	for i := range writes {
		writes[i].Value = c.text(c.states[i])
	}
	if err := l.Check(writes, c.text(found)); err != nil {
		return fmt.Errorf("the changing tables are %s and were last %s: %w", c.text(found), writes[len(writes)-1].Value, err)
	}
	c.states, c.times = []churnState{found}, []ledger.Write{{}}
	return nil
}

// changeTables takes one step, and repeats its request until that works or ctx ends.
func (m *Move) changeTables(ctx context.Context, random *rand.Rand) error {
	c, admin := &m.churn, m.old.admin
	next := maps.Clone(c.states[len(c.states)-1])
	name, other := c.names[random.IntN(len(c.names))], c.names[random.IntN(len(c.names))]
	table, exists := next[name]
	_, taken := next[other]
	t, restorable := m.data.TableIndex(name)
	r := &api.ChangeTableRequest{Name: name, Token: rand.Uint64()}
	do := func() error {
		return workload.RetryCommand(ctx, &r.Token, func() error { _, err := admin.ChangeTable(ctx, r); return err })
	}
	var what string
	switch kind := random.IntN(10); {
	case kind == 0 && restorable:
		what, next[name] = "restore", churnTable{restored: totalsOf(m.data, t)}
		do = func() error {
			return m.restore(ctx, &api.RestoreRequest{Id: fmt.Sprint("again-", len(c.states)), Tables: []string{name}, Replace: exists})
		}
	case !exists:
		what, r.Action, next[name] = "create", api.ChangeTableRequest_ACTION_CREATE, churnTable{}
	case kind == 1:
		what, r.Action = "drop", api.ChangeTableRequest_ACTION_DROP
		delete(next, name)
	case kind < 7 && !taken:
		what, r.Action, r.NewName, next[other] = "rename to "+other, api.ChangeTableRequest_ACTION_RENAME, other, table
		delete(next, name)
	default:
		note := fmt.Sprintf("%s%06d", notePrefix, m.values.Add(1))
		what, next[name] = "add "+note+" to", churnTable{table.restored, append(slices.Clip(table.notes), note)}
		do = func() error {
			return workload.Retry(ctx, func() error {
				err := m.old.client.Put(ctx, name, []byte(note), []byte(note))
				c.repeated[note] = c.repeated[note] || err != nil
				return err
			})
		}
	}
	step, call := ledger.Write{Began: time.Now().UnixNano(), Acked: ledger.Never}, m.Record.Now()
	err := do()
	if err == nil {
		step.Acked = time.Now().UnixNano()
	}
	c.states, c.times = append(c.states, next), append(c.times, step)
	m.Record.Add(history.Event{Op: history.Note, Call: call, Table: name, Detail: fmt.Sprintf("%s: %v", what, err)})
	if frozen := m.frozenAt.Load(); err == nil && frozen != 0 && step.Began > frozen {
		return fmt.Errorf("the frozen source has allowed this: %s %s", what, name)
	}
	return err
}
