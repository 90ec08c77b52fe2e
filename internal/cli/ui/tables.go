package ui

import (
	"fmt"
	"iter"
	"strings"
	"unique"

	"golang.org/x/text/cases"

	"github.com/longshore-db/longshore/client"
)

// maxMatches bounds the rows of one answer.
const maxMatches = 100

// folder takes the case out of a text. It has no state, and so can be shared.
var folder = cases.Fold()

// tableIndex is a copy of the table list, so that typing costs the coordinator nothing.
// A million names are scanned in less time than it takes to type a letter.
type tableIndex struct {
	tables []indexed // by name
	states map[string]int
}

type indexed struct {
	name                  string
	folded                string
	status                unique.Handle[[2]string]
	keys, bytes, checksum uint64
}

func indexTables(tables iter.Seq2[client.Table, error]) (*tableIndex, error) {
	x := &tableIndex{states: map[string]int{}}
	for t, err := range tables {
		if err != nil {
			return x, err
		}
		x.states[t.State]++
		if t.Copies > 0 && t.Reason == "" {
			t.Reason = fmt.Sprintf("has %d of 3 copies", t.Copies)
		}
		x.tables = append(x.tables, indexed{t.Name, folder.String(t.Name), unique.Make([2]string{t.State, t.Reason}), t.Keys, t.Bytes, t.Checksum})
	}
	return x, nil
}

type matches struct {
	Count  int            `json:"count"`
	States map[string]int `json:"states"` // of all tables
	Rows   []row          `json:"rows"`
}

type row struct {
	Name     string `json:"name"`
	State    string `json:"state"`
	Reason   string `json:"reason"`
	Keys     uint64 `json:"keys"`
	Bytes    uint64 `json:"bytes"`
	Checksum string `json:"checksum"`
}

// search finds the names that contain text in either case, and are in the state if one is given.
// A name that equals the text comes first, so every table can be found.
func (x *tableIndex) search(text, state string) *matches {
	found := &matches{States: x.states, Rows: []row{}}
	text = folder.String(text)
	for i := range x.tables {
		t := &x.tables[i]
		if !strings.Contains(t.folded, text) || state != "" && t.status.Value()[0] != state {
			continue
		}
		if found.Count++; t.folded == text {
			found.Rows = append([]row{t.row()}, found.Rows[:min(len(found.Rows), maxMatches-1)]...)
		} else if len(found.Rows) < maxMatches {
			found.Rows = append(found.Rows, t.row())
		}
	}
	return found
}

func (t *indexed) row() row {
	status := t.status.Value()
	return row{t.name, status[0], status[1], t.keys, t.bytes, fmt.Sprintf("%016x", t.checksum)}
}
