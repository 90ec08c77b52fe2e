package repository_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

var forgeries = flag.Uint64("forgeries", 120, "how many seeds TestNoForgedHistoryMakesACommandPanicOrLoop runs")

// A forger changes the fields of histories and points to values that pass for sound ones.
type forger struct {
	*rand.Rand
	ids []string
}

func (f forger) pick(choices ...any) any { return choices[f.IntN(len(choices))] }

func (f forger) id() string {
	if f.IntN(3) == 0 {
		return f.pick("", "", "2020", "x", "00000000-000000.000-00000000", "99999999-999999.999-ffffffff").(string)
	}
	return f.ids[f.IntN(len(f.ids))]
}

func (f forger) set(object map[string]any, fields string) {
	names := strings.Fields(fields)
	switch name := names[f.IntN(len(names))]; name {
	case "take_over", "disputed", "frozen", "plain":
		object[name] = object[name] != true
	case "entries", "recovered", "format":
		object[name] = f.pick(0, 1, 3, 4, 5, math.MaxInt64)
	case "term", "cluster":
		object[name] = f.pick("", "a", "b", "-", "lost-", "lost-x", "lost-"+f.id())
	case "aside":
		object[name] = slices.Sorted(slices.Values([]string{f.id(), f.id(), f.id()}[:f.IntN(4)]))
	case "terms", "rejected":
		terms, _ := object[name].([]any)
		if len(terms) == 0 || f.IntN(4) == 0 {
			terms = slices.Insert(terms, f.IntN(len(terms)+1), any(map[string]any{}))
		}
		i := f.IntN(len(terms))
		f.set(terms[i].(map[string]any), "term entries cluster after newest take_over disputed recovered")
		object[name] = f.pick(terms, terms, terms, terms[:i], terms[i:], append(slices.Clone(terms), terms[i]))
	default:
		object[name] = f.id()
	}
}

func (f forger) forge(t *testing.T, s store) {
	forge(t, s, func(history map[string]any) {
		for range f.IntN(5) {
			f.set(history, "terms terms terms rejected aside format newest highest copied previous")
		}
	})
	if f.IntN(3) > 0 {
		return
	}
	name := "points/" + f.ids[f.IntN(len(f.ids))] + ".json"
	var root map[string]any
	if json.Unmarshal(s.memory.Objects()[name], &root) == nil {
		f.set(root["point"].(map[string]any), "id cluster parent parent previous previous origin frozen plain")
		must(0, s.Put(t.Context(), name, bytes.NewReader(must(json.Marshal(root)))))
	}
}

func TestNoForgedHistoryMakesACommandPanicOrLoop(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range *forgeries {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runForgery(t, seed) })
	}
}

func runForgery(t *testing.T, seed uint64) {
	var requests atomic.Int64
	limited := func(_, name string) error {
		if requests.Add(1) < 20_000 {
			return nil
		}
		t.Errorf("a command is still asking for %s", name)
		return errors.New("too many requests")
	}
	ctx, s, a, b := t.Context(), newStore().with(limited), newCluster(t, "a"), newCluster(t, "b")
	f := forger{rand.New(rand.NewPCG(seed, 0)), spaced(2, func() string { return a.add(s) })}
	other := copyOf(t, s).with(limited)
	f.ids = slices.Concat(f.ids, spaced(1, func() string { return b.takeOver(s) }), spaced(1, func() string { return b.add(s) }))
	f.forge(t, s)
	// Any of these may be refused.
	commands := []func(){
		func() {
			for _, c := range []repository.Choice{{}, {ID: f.id()}, {AsOf: repository.TimeOf(f.id())}, {AsOf: time.Now()}} {
				if found, err := repository.Find(ctx, s, nil, c); err == nil && found.State != nil {
					_ = found.State.CheckCovers(ctx, s, nil, found.Backup, backup.Selection{})
				}
			}
		},
		func() {
			here, err1 := repository.ReadState(ctx, s)
			there, err2 := repository.ReadState(ctx, other)
			if errors.Join(err1, err2) == nil && here.InferTerms(ctx, s, nil) == nil {
				_, _, _, _ = here.Continues(there), there.Continues(here), here.GaveUp(there, f.ids[0]), there.GaveUp(here, f.ids[3])
				_, _, _, _ = here.Describe(), here.Owner(), here.OwnerCluster(), here.HomeAt(s.url(), nil)
			}
		},
		func() {
			_ = repository.TableEvents(ctx, s, nil, "t", f.ids[3], func(repository.TableEvent) (bool, error) { return false, nil })
			_, _, _ = repository.LastSeen(ctx, s, nil, "x", f.ids[3])
		},
		func() { _, _ = repository.Prune(ctx, s, nil, keepLast(1)) },
		func() { _, _ = b.addPoint(s, false) },
		func() { _, _ = a.addPoint(s, true) },
		func() { _, _ = repository.Copy(ctx, s, newStore().with(limited), nil) },
	}
	for _, takeOver := range []bool{false, true} {
		for _, way := range [][2]store{{s, other}, {other, s}} {
			commands = append(commands, func() {
				_, _ = repository.CopyWith(ctx, way[0], way[1], nil, repository.CopyOptions{TakeOver: takeOver})
			})
		}
	}
	for range 10 {
		commands[f.IntN(len(commands))]()
	}
}
