package keptlog

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

func TestARecoveryNeverPicksBetweenCatalogs(t *testing.T) {
	// Lineages 2 and 3 were both forced from 1, and 9 is another cluster's.
	head := func(lineage byte) *keeperpb.Head {
		if lineage == '0' {
			return nil
		}
		return &keeperpb.Head{Lineage: uint64(lineage - '0'), Ancestors: map[byte][]uint64{'2': {1}, '3': {1}}[lineage], Keepers: []*keeperpb.Keeper{{Disk: 1}}}
	}
	for _, c := range []struct {
		why     string
		own     byte
		holders string // for each, the lineage that it follows, and those that it has copies of
		want    string
	}{
		{"one catalog, and an empty node", '0', "11 1 0", "1"},
		{"a node that missed a forced recovery", '1', "212 11 1", "2"},
		{"a forced recovery that nobody followed", '0', "112 11", "2 by force"},
		{"a copy that was left over", '0', "3123 33 039", "3"},
		{"more nodes of another cluster", '0', "11 99 99", "(n1) and (n2, n3)"},
		{"only nodes of another cluster", '1', "99 99", "(n1, n2) and (the coordinators)"},
		{"a node whose catalog was not found", '0', "99 99 1", "(n1, n2) and (n3)"},
		{"a coordinator's disk of another cluster", '0', "99 01", "(n1) and (n2)"},
		{"two forced recoveries from one copy", '3', "33 22 22", "(n2, n3) and (the coordinators, n1)"},
	} {
		var holders []Holder
		for i, word := range strings.Fields(c.holders) {
			h := Holder{Keeper: &keeperpb.Keeper{Disk: uint64(i + 1), Name: fmt.Sprint("n", i+1)}, Copies: map[uint64]*keeperpb.Copy{}, Follows: head(word[0]).GetLineage()}
			for _, lineage := range []byte(word[1:]) {
				h.Copies[head(lineage).Lineage] = &keeperpb.Copy{Chosen: head(lineage), Last: head(lineage)}
			}
			holders = append(holders, h)
		}
		r, err := PlanRecovery(head(c.own), holders, nil)
		_, got, _ := strings.Cut(fmt.Sprint(err), ": ")
		if err == nil {
			got = fmt.Sprint(r.Copy.Last.Lineage, map[bool]string{false: " by force"}[r.Complete()])
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", c.why, got, c.want)
		}
	}
}

// The copy ends with a record that was not chosen, and the keepers then choose another in its place.
func TestAnInterruptedForcedRecoveryLeavesTheOldLineageAsItWas(t *testing.T) {
	for limit, forced := time.Duration(0), false; !forced && !t.Failed(); limit += 2 * time.Millisecond {
		scenario(t, func(t *testing.T, w *world, g *group, writer *Writer) {
			w.cutOff(1, w.keepers[1:])
			g.expectSilence(writer)
			w.cutOff(2, w.keepers[1:])
			forcing, r := g.clone(2), w.plan(g.State.Head(), 2)
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			if forced = forcing.force(ctx, r, w.keepers[:1]) == nil; forced {
				forcing.expect("a", "stale")
				return
			}
			w.cutOff(2, w.keepers[:1])
			writer = forcing.open()
			w.cutOff(2, w.keepers[4:])
			propose(t, writer, "b")
			forcing.expect("a", "b")
		})
	}
}

func TestANewcomerWithAClosedCopyIsPassedOver(t *testing.T) {
	scenario(t, func(t *testing.T, w *world, g *group, writer *Writer) {
		g.askPromises(t.Context(), []Holder{{Keeper: w.keepers[6]}}, g.State.Head().Lineage, keeper.Closed)
		if failed, err := writer.Appoint(w.keepers[1:7], time.Second); err != nil || !Same(failed, w.keepers[6:7]) {
			t.Fatalf("appointing it: %v, %v", failed, err)
		}
		propose(t, writer, "b")
	})
}
