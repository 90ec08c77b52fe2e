package jsonl

import (
	"math/rand/v2"
	"testing"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

func TestTextIsEscapedAndCountedAsTheJSONLibraryPrintsIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		var text []byte
		for range random.IntN(40) {
			limits := []int32{utf8.RuneSelf, utf8.RuneSelf, 0x2100, utf8.MaxRune}
			text = utf8.AppendRune(text, random.Int32N(limits[random.IntN(len(limits))]))
		}
		quoted, _ := jsontext.AppendQuote(nil, text)
		want := string(quoted[1 : len(quoted)-1])
		got, isText := appendText(make([]byte, 0, random.IntN(200)), text)
		if string(got) != want || !isText || len(text)+EscapeBytes(text) != len(want) {
			t.Fatalf("%q gave %s and counts %d more bytes, want %s", text, got, EscapeBytes(text), want)
		}
		if len(text) > 0 {
			text[random.IntN(len(text))] |= 0x80
			if _, isText := appendText(make([]byte, 0, random.IntN(200)), text); isText != utf8.Valid(text) {
				t.Fatalf("%q is taken for text: %v", text, isText)
			}
		}
	}
}
