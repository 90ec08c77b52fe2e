package records

import (
	"bytes"
	"cmp"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// Clients build these keys themselves, so they must never change.
func TestTheFormsOfKeys(t *testing.T) {
	columns := Columns{Key: []string{"a", "b"}}
	for _, c := range []struct {
		form       Form
		text, want string
	}{
		{Text, "a b\x00\t\n\v", "a b\n0\n9\na\v"},
		{Number, "42", "00000000000000000042"},
		{Number, "18446744073709551615", "18446744073709551615"},
		{Number, "-0.00", "00000000000000000000"},
		{Number, "1.50", "00000000000000000001.5"},
		{Number, "-1", "-9999999999999999999"},
		{Number, "-1.50", "-9999999999999999998.5"},
		{Float, "1.0", "bff0000000000000"},
		{Float, "-0.0", "7fffffffffffffff"},
		{Float, "NaN", "fff8000000000000"},
		{Date, "2024-02-29", "2024-02-29"},
		{Time, "03:04:05", "03:04:05.000000000"},
		{Timestamp, "2024-02-29T03:04:05.12Z", "2024-02-29T03:04:05.120000000Z"},
		{Number, "100000000000000000000", ""},
		{Number, "-10000000000000000000", ""},
		{Number, "1e3", ""},
		{Number, "-.", ""},
		{Date, "+10000-01-01", ""},
	} {
		key, err := columns.AppendKey(nil, 0, c.form, []byte(c.text))
		if (err != nil) != (c.want == "") || err == nil && string(key) != c.want+"\t" {
			t.Errorf("%q as %s gave %q, %v", c.text, c.form, key, err)
		}
	}
}

func TestKeysOfSeveralColumnsCompareAsTheirRowsDo(t *testing.T) {
	random, columns := rand.New(rand.NewPCG(1, 0)), Columns{Key: []string{"a", "b", "c"}}
	word := func(letters string) (s string) {
		for range random.IntN(3) {
			s += string(letters[random.IntN(len(letters))])
		}
		return s
	}
	row := func() (cells [3]string, number *big.Rat, key []byte) {
		cells = [3]string{word("\x00\t\n\v0"), []string{"0", "-0"}[random.IntN(2)] + word("019") + "." + word("019") + "0", word("\t\n0")}
		number, _ = new(big.Rat).SetString(cells[1])
		for i, form := range []Form{Text, Number, Text} {
			key, _ = columns.AppendKey(key, i, form, []byte(cells[i]))
		}
		return cells, number, key
	}
	for range 50_000 {
		a, m, x := row()
		b, n, y := row()
		if bytes.Compare(x, y) != cmp.Or(strings.Compare(a[0], b[0]), m.Cmp(n), strings.Compare(a[2], b[2])) {
			t.Fatalf("%q and %q have the keys %q and %q", a, b, x, y)
		}
	}
}

func TestKeysAreFoundByTheirExactNamesFirst(t *testing.T) {
	for _, c := range []struct{ text, key, want string }{
		{"tenant;id\nacme;7\n", "tenant id", "acme\t7"},
		{"id,v\n7,a\n", "id:number", "00000000000000000007"},
		{"id,id:number\n7,8\n", "id:number", "8"},
		{`{"a":{"b":{"c":1},"d":"x"}}`, "a.b.c a.d", "1\tx"},
		{`{"a":{"b":1},"a.b":2}`, "a.b", "2"},
		{`{"a.b":{"c":"-1"}}`, "a.b.c:number", "-9999999999999999999"},
	} {
		var keys []string
		err := Read(strings.NewReader(c.text), "", request(Columns{Key: strings.Fields(c.key)}, func(p Pair) error {
			keys = append(keys, string(p.Key))
			return nil
		}))
		if err != nil || !slices.Equal(keys, []string{c.want}) {
			t.Errorf("%s of %q gave %q, %v", c.key, c.text, keys, err)
		}
	}
}
