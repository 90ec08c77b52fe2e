package workload

import (
	"maps"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

func TestAScanIsRecordedAsItsDifferences(t *testing.T) {
	data, err := gen.New(gen.Config{Tables: 1, Files: 1, Bytes: 10 << 10})
	if err != nil {
		t.Fatal(err)
	}
	tab := &table{data: data}
	d := tab.differ(tab.key(1), tab.key(7))
	add := func(key string, value []byte) { d.add([]byte(key), value) }
	add(tab.key(1), tab.original(tab.key(1)))
	add(tab.key(3), tab.original(tab.key(4)))
	add(tab.key(3)+"+new", nil)
	add(tab.key(4), tab.original(tab.key(4)))
	add(tab.key(4), tab.original(tab.key(4)))
	add(tab.key(5), tab.original(tab.key(5)))
	add(tab.key(7), tab.original(tab.key(7)))
	want := map[string]string{
		tab.key(2):          history.Absent,
		tab.key(3):          label(tab.original(tab.key(4)), nil),
		tab.key(3) + "+new": label([]byte{}, nil),
		tab.key(4):          "out of order",
		tab.key(6):          history.Absent,
		tab.key(7):          "out of order",
	}
	if got := d.finish(); !maps.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
