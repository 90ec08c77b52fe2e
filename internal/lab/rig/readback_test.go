package rig

import (
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

func TestCompareFindsEveryKindOfDifference(t *testing.T) {
	d, err := gen.New(gen.Config{Tables: 2, Files: 2, Bytes: 100_000, UniformTables: true})
	if err != nil {
		t.Fatal(err)
	}
	pair := func(table int, i int64) client.Pair {
		key, value := d.Pair(table, i)
		return client.Pair{Key: key, Value: value}
	}
	a, b, c := pair(0, 0), pair(0, 1), pair(0, 2)
	for _, test := range []struct {
		got  []client.Pair
		want string
	}{
		{[]client.Pair{a, b, c}, ""},
		{nil, "missing"},
		{[]client.Pair{a, c}, "missing"},
		{[]client.Pair{a, b}, "missing"},
		{[]client.Pair{a, a, b, c}, "twice"},
		{[]client.Pair{{Key: []byte("a")}, a, b, c}, "not in the backup"},
		{[]client.Pair{a, b, c, pair(0, 3)}, "not in the backup"},
		{[]client.Pair{a, pair(1, 1), c}, "wrong value"},
	} {
		scan := func(yield func(client.Pair, error) bool) {
			slices.Values(test.got)(func(p client.Pair) bool { return yield(p, nil) })
		}
		if err := compare(scan, d, 0, 0, 3, noneWritten); (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
			t.Errorf("%d pairs gave %v, want %q", len(test.got), err, test.want)
		}
	}
}
