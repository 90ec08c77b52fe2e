package repository

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
)

func TestRetention(t *testing.T) {
	points := []*backup.Point{{ID: "the only one of its tables", Include: []string{"old/*"}}}
	for i := range 8 { // three a day
		points = append(points, &backup.Point{ID: fmt.Sprint(i), Time: time.Date(2027, 1, 1, 8*i, 0, 0, 0, time.UTC)})
	}
	for rules, want := range map[Retention]string{
		{}: "0123456", {Last: 3}: "01234", {Last: 99}: "", {Daily: 2}: "012346", {Within: 16 * time.Hour}: "01234", {Last: 2, Daily: 9}: "0134",
		{Within: 16 * time.Hour, LongestGap: 4 * time.Hour}: "012",
	} {
		if got := strings.Join(rules.expired(points, nil, nil), ""); got != want {
			t.Errorf("with %+v, the points %s expire, want %s", rules, got, want)
		}
	}
	if got := strings.Join(Retention{Daily: 1}.expired(points, map[string]bool{"5": true, "6": true, "7": true}, nil), ""); got != "012356" {
		t.Errorf("with the last three partial, the points %s expire", got)
	}
}

func TestMonthlyRetention(t *testing.T) {
	var points []*backup.Point
	for i, days := range []int{0, 30, 31, 40, 120, 365, 366} { // March and April have none
		points = append(points, &backup.Point{ID: fmt.Sprint(i), Time: time.Date(2027, 1, 1+days, 23, 59, 0, 0, time.UTC)})
	}
	for rules, want := range map[Retention]string{{Monthly: 1}: "012345", {Monthly: 3}: "0125", {Monthly: 99}: "025", {Monthly: 2, Daily: 2}: "0123"} {
		if got := strings.Join(rules.expired(points, nil, nil), ""); got != want {
			t.Errorf("with %+v, the points %s expire, want %s", rules, got, want)
		}
	}
}

func TestAFullPointThatWasOvertakenIsKeptUntilOneDescendsFromIt(t *testing.T) {
	points := []*backup.Point{{ID: "0"}, {ID: "1"}, {ID: "2", Origin: "0"}, {ID: "3", Origin: "0"}, {ID: "4", Origin: "1"}}
	for n, want := range map[int]string{4: "02", 5: "0123"} {
		if got := strings.Join(Retention{}.expired(points[:n], nil, nil), ""); got != want {
			t.Errorf("of %d points, %s expire, want %s", n, got, want)
		}
	}
}

func TestOnlyAWholePointOfItsSeriesReplacesAWholeOne(t *testing.T) {
	points := []*backup.Point{{ID: "0"}, {ID: "1"}, {ID: "2", Include: []string{"some"}}, {ID: "3"}, {ID: "4"}, {ID: "5"}}
	if got := fmt.Sprint(Retention{}.replaced(points, map[string]bool{"1": true, "4": true, "5": true}, nil)); got != "map[2:[] 3:[0 1] 5:[4]]" {
		t.Errorf("the points replace %s", got)
	}
}

func TestAFormerOwnersLastWholePointStaysBesideItsPartialOne(t *testing.T) {
	s := &State{history: history{Terms: []term{{Cluster: "a"}, {Cluster: "b", After: "2"}}}}
	points := []*backup.Point{{ID: "0", Cluster: "a"}, {ID: "1", Cluster: "a"}, {ID: "2", Cluster: "a"}, {ID: "3", Cluster: "b"}}
	if got := fmt.Sprint(s.lastOfEachOwner(points, map[string]bool{"2": true})); got != "map[1:true 2:true 3:true]" {
		t.Errorf("these stay: %s", got)
	}
}

func TestNoJumpOfAStandingBackupsClockCostsADailyOrMonthlyPoint(t *testing.T) {
	const day = 24 * time.Hour
	rules, promised := Retention{Daily: 7, Monthly: 3, LongestGap: time.Hour}, Retention{Daily: 7, Monthly: 3}
	for _, jumps := range [][]time.Duration{nil, {15 * time.Hour}, {20 * day}, {40 * day}, {400 * day}, {3 * day, 3 * day, 90 * day}} {
		var points []*backup.Point
		now := time.Date(2027, 1, 15, 12, 0, 0, 0, time.UTC)
		add := func(after time.Duration) {
			now = now.Add(after)
			points = append(points, &backup.Point{ID: now.Format(time.RFC3339), Time: now})
			expired := rules.expired(points, nil, nil)
			points = slices.DeleteFunc(points, func(p *backup.Point) bool { return slices.Contains(expired, p.ID) })
		}
		for range 24 * 150 {
			add(time.Hour)
		}
		before, spare := slices.Clone(points), promised.expired(points, nil, nil)
		if len(spare) > 2 {
			t.Fatalf("with a right clock, %v are kept beyond the rules", spare)
		}
		for _, jump := range jumps {
			add(jump)
			add(time.Minute)
		}
		for _, p := range before {
			if !slices.Contains(spare, p.ID) && !slices.Contains(points, p) {
				t.Errorf("jumps of %v have cost the point %s", jumps, p.ID)
			}
		}
	}
}
