package jsonl

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAUsualLineMeansTheSameToTheDecoder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	pieces := []string{"a", "long enough", "é", `\"`, `\\`, `\/`, `\b`, `\f`, `\n`, `\r`, `\t`, "\x7f", " "}
	flaws := []string{`\u0041`, `\x`, `\`, `"`, "\t", "\x00", "\xff", "\xed\xa0\x80", ",", ":", "}", " ", "{"}
	text := func() (s string) {
		for range random.IntN(6) {
			s += pieces[random.IntN(len(pieces))]
		}
		return s
	}
	var usual, decoded parser
	var taken int
	const lines = 50_000
	for range lines {
		space := " "[:random.IntN(2)]
		line := []byte(`{"table":` + space + `"` + text() + `",` + space + `"key":"` + text() + `","value":"` + text() + `"}`)
		switch at := random.IntN(len(line)); random.IntN(4) {
		case 0:
			line = slices.Insert(line, at+1, []byte(flaws[random.IntN(len(flaws))])...)
		case 1:
			line = slices.Delete(line, at, min(at+1+random.IntN(2)*100, len(line)))
		}
		if !usual.readUsual(line) {
			continue
		}
		taken++
		decoded.table.present, decoded.key.present, decoded.value.present = false, false, false
		if err := decoded.readObject(line); err != nil || !bytes.Equal(usual.table.data, decoded.table.data) ||
			!bytes.Equal(usual.key.data, decoded.key.data) || !bytes.Equal(usual.value.data, decoded.value.data) {
			t.Fatalf("%q was read as %q, %q and %q; the decoder gave %v", line, usual.table.data, usual.key.data, usual.value.data, err)
		}
	}
	if taken < lines/2-lines/50 {
		t.Errorf("only %d of %d lines were usual", taken, lines)
	}
}
