package repository_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

// forge stores an edit of the last entry as the next, which takes no key.
func forge(t *testing.T, s store, edit func(history map[string]any)) {
	t.Helper()
	names := entries(s)
	var e struct {
		History map[string]any `json:"history"`
	}
	must(0, json.Unmarshal(s.memory.Objects()[names[len(names)-1]], &e))
	edit(e.History)
	text := must(json.Marshal(e.History))
	stored := fmt.Appendf(nil, `{"history":%s,"sha256":"%x"}`, text, sha256.Sum256(text))
	must(0, s.PutNew(t.Context(), fmt.Sprintf("history/%012d.json", len(names)/2+1), bytes.NewReader(stored)))
}

func lastTerm(history map[string]any) map[string]any {
	terms := history["terms"].([]any)
	return terms[len(terms)-1].(map[string]any)
}

func TestOnlyTheOwnersURLShowsThatNoLaterPointExists(t *testing.T) {
	const home = "s3://backups/main?profile=east"
	s, author := newStore(), repositorytest.Owner
	author.URL = home
	ids := spaced(2, func() string { return must(repositorytest.AddBy(t.Context(), s, author, version(0))) })
	time.Sleep(2 * time.Millisecond)
	older := clone(t.Context(), s)
	forge(t, older, func(h map[string]any) { // as the sixth release names a term
		id := lastTerm(h)["term"].(string)
		lastTerm(h)["term"] = id[:16] + id[strings.Index(id, "-"):]
	})
	for _, c := range []struct {
		store store
		url   string
		shows bool
	}{
		{s, home, true}, {s, home + "&region=r", true},
		{s, "s3://backups/main?profile=west", false}, {s, "s3://backups/main", false}, {s, "s3://replica/main?profile=east", false},
		{copyOf(t, s), home, false}, {older, home, false},
	} {
		_, err := repository.Choose(t.Context(), c.store, nil, repository.Choice{AsOf: time.Now(), URL: c.url})
		if (err == nil) != c.shows || err != nil && !strings.Contains(err.Error(), "--point "+ids[1]) {
			t.Errorf("at %s, a time after the newest point gave %v", c.url, err)
		}
		for asOf, want := range map[time.Time]string{{}: ids[1], repository.TimeOf(ids[1]): ids[1], justBefore(ids[1]): ids[0]} {
			if b, err := repository.Choose(t.Context(), c.store, nil, repository.Choice{AsOf: asOf, URL: c.url}); err != nil || b.Point.ID != want {
				t.Errorf("at %s, %v gave %v", c.url, asOf, err)
			}
		}
	}
}

func TestNoTimeChoosesAPointFromBeforeAClonesTakeOver(t *testing.T) {
	s, original := newStore(), newCluster(t, "original")
	first := original.add(s)
	twin := original.copyDisks() // which serves from now on
	stray := spaced(1, func() string { return original.add(s) })[0]
	time.Sleep(2 * time.Millisecond)
	own := twin.takeOver(s)
	checkTimes(t, s, first, stray)
	checkRefuses(t, s, justBefore(own), stray)
}

func TestNoObjectWithoutTheKeyChoosesAnOlderPoint(t *testing.T) {
	key := backup.NewKey()
	for _, way := range []string{"set aside", "given up", "tombstones", "a hold"} {
		t.Run(way, func(t *testing.T) {
			s := newStore()
			ids := spaced(3, func() string { return must(add(t.Context(), s, key, 0)) })
			time.Sleep(2 * time.Millisecond)
			put := func(name string) { must(0, s.PutNew(t.Context(), name, strings.NewReader(""))) }
			if way == "tombstones" || way == "a hold" {
				put("points/" + ids[1] + ".pruned")
				put("points/" + ids[2] + ".pruned")
			}
			forge(t, s, func(h map[string]any) {
				h["newest"], h["previous"] = ids[0], ids[0]
				switch way {
				case "set aside":
					h["aside"] = ids[1:]
				case "given up":
					h["aside"] = ids[1:2]
				case "a hold":
					hold := repository.Hold{Kind: repository.BackupHold, Owner: backup.NewID(), Attempt: 1}
					must(0, hold.Take(t.Context(), s, nil))
					h["newest"] = repository.PointID(time.Now(), hold.Owner)
					h["highest"] = h["newest"]
				}
			})
			for range 2 {
				for _, asOf := range []time.Time{{}, time.Now()} {
					if _, err := repository.Choose(t.Context(), s, key, repository.Choice{AsOf: asOf}); err == nil || !strings.Contains(err.Error(), "--point "+ids[2]) {
						t.Fatalf("%v gave %v", asOf, err)
					}
				}
				_, _ = repository.Prune(t.Context(), s, key, keepLast(5)) // it may refuse
			}
			to := newStore()
			if _, err := repository.Copy(t.Context(), s, to, key); err == nil {
				if b, err := repository.Choose(t.Context(), to, key, repository.Choice{}); err == nil {
					t.Errorf("a copy succeeded, and gives %s", b.Point.ID)
				}
			}
		})
	}
}

func TestOnlyTheKeyNamesTheHomeOfAnEncryptedRepository(t *testing.T) {
	s, plain, key := newStore(), newStore(), backup.NewKey()
	must(add(t.Context(), s, key, 0))
	must(add(t.Context(), plain, nil, 0))
	time.Sleep(2 * time.Millisecond)
	must(repository.Choose(t.Context(), s, key, repository.Choice{AsOf: time.Now()}))
	var keyless any
	forge(t, plain, func(h map[string]any) { keyless = lastTerm(h)["term"] })
	forge(t, s, func(h map[string]any) { lastTerm(h)["term"] = keyless })
	if _, err := repository.Choose(t.Context(), s, key, repository.Choice{AsOf: time.Now()}); err == nil {
		t.Error("a term that was named without the key counts")
	}
}

func TestTablesThatTheNextOwnerNeverHadDoNotCountAsDropped(t *testing.T) {
	all := repositorytest.Tables{"a": {"k": "v"}, "b": {"k": "v"}, "c": {"k": "v"}}
	only := func(names ...string) repositorytest.Tables {
		tables := maps.Clone(all)
		maps.DeleteFunc(tables, func(name string, _ map[string]string) bool { return !slices.Contains(names, name) })
		return tables
	}
	for _, c := range []struct {
		name     string
		has      []string
		compares bool // unlike the sixth release
		pruned   bool // the next owner's first point
		refused  bool
	}{
		{"all, and one is dropped", []string{"a", "b", "c"}, true, true, false},
		{"all, by an earlier release", []string{"a", "b", "c"}, false, false, false},
		{"some", []string{"a"}, true, true, true},
		{"some, by an earlier release", []string{"a"}, false, false, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStore()
			former, next := must(repositorytest.AddBy(t.Context(), s, newCluster(t, "lost").author(s), all)), newCluster(t, "next").author(s)
			if c.compares {
				next.HasTable, next.RequiresTable = func(name string) bool { return slices.Contains(c.has, name) }, func(string) bool { return true }
				if err := next.TakeOver(t.Context(), s, nil, ""); (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "--allow-partial") {
					t.Fatalf("the take-over gave %v", err)
				}
				next.RequiresTable = func(string) bool { return false }
			}
			must(0, next.TakeOver(t.Context(), s, nil, ""))
			if first := must(repositorytest.AddBy(t.Context(), s, next, only(c.has...))); c.pruned {
				must(repositorytest.AddBy(t.Context(), s, next, only(c.has...)))
				remove(t, s, "points/"+first+".json")
			}
			check := func(id string, wanted ...string) error {
				return must(repository.ReadState(t.Context(), s)).CheckHandOvers(t.Context(), s, nil, id, backup.Selection{Include: wanted})
			}
			newest := must(repositorytest.AddBy(t.Context(), s, next, only("a")))
			if err := check(newest); (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "--point "+former) {
				t.Errorf("the newest point gave %v", err)
			}
			must(0, check(newest, "a"))
			must(0, check(must(repositorytest.AddBy(t.Context(), s, next, all))))
		})
	}
}

func TestTheHomeFollowsTheOwnersProfile(t *testing.T) {
	s, author, urls := newStore(), repositorytest.Owner, []string{"s3://backups/main?profile=a", "s3://backups/main?profile=b"}
	for i := range 3 {
		author.URL = urls[i%2]
		must(repositorytest.AddBy(t.Context(), s, author, version(0)))
		if state := must(repository.ReadState(t.Context(), s)); state.HomeAt(author.URL, nil) != repository.IsHome || state.HomeAt(urls[1-i%2], nil) != repository.NotHome {
			t.Errorf("after point %d, the home is not just %s", i, author.URL)
		}
	}
	checkTimes(t, s)
}
