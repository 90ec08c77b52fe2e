package importer

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
)

func pairLine(table string, key int, value any) string {
	return fmt.Sprintf(`{"table":%q,"key":"%04d","value":"%v"}`+"\n", table, key, value)
}

func TestSortedInputNeedsNoTemporaryFile(t *testing.T) {
	text, want := "id,v\n", map[string]string{}
	for i := range 3000 {
		key := fmt.Sprintf("%04d", i/3)
		text, want[key] = text+fmt.Sprintf("%s,%d\n", key, i), fmt.Sprint(i)
	}
	o := keyedBy("id")
	o.Columns.Value, o.OnDuplicate, o.FileSize, o.chunkSize, o.TempDir = "v", KeepLast, 300, 500, t.TempDir()+"/missing"
	wantTable(t, stream(strings.NewReader(text)), o, want)
	_, err := importTable(t, stream(strings.NewReader(text+"0000,late\n")), o)
	wantError(t, err, "--temp-dir")
}

func TestAMistakeAtTheStartOfTheInputStoresNothingAtAll(t *testing.T) {
	_, err := Import(t.Context(), stream(strings.NewReader("a,b\n1,2\n")), hookedStore{new(memory), func(name string) error {
		t.Errorf("%s was stored", name)
		return nil
	}}, keyedBy("id"))
	wantError(t, err, "no column")
}

func TestInputThatIsSortedOnlyAtItsStart(t *testing.T) {
	for seed := range uint64(40) {
		random, rule := rand.New(rand.NewPCG(seed, 0)), []OnDuplicate{KeepFirst, KeepLast}[seed%2]
		places := make([]int, 400) // a table's number, and then a key or 0 for a declaration
		for i := range places {
			places[i] = random.IntN(1000)
		}
		slices.Sort(places[:len(places)-random.IntN(200)/int(1+seed%7*seed%7)])
		want, text := contents{}, ""
		for i, place := range places {
			table, key := fmt.Sprint(place/20), place%20
			table = strings.Repeat("0", 2-len(table)) + table
			if want[table] == nil {
				want[table] = map[string]string{}
			}
			if key == 0 {
				text += fmt.Sprintf("{\"table\":%q}\n", table)
				continue
			}
			if text += pairLine(table, key, i); want[table][fmt.Sprintf("%04d", key)] == "" || rule == KeepLast {
				want[table][fmt.Sprintf("%04d", key)] = fmt.Sprint(i)
			}
		}
		var store memory
		b, err := Import(t.Context(), stream(strings.NewReader(text)), &store, Options{OnDuplicate: rule, FileSize: 20, chunkSize: 200, fanIn: 5})
		if err != nil || !reflect.DeepEqual(backuptest.Read(t, &store), want) {
			t.Fatalf("seed %d gave %v, or other pairs", seed, err)
		}
		if unused := len(store.Objects()) - int(b.Summary.Files) - len(b.Pages()) - 1; unused != 0 {
			t.Fatalf("seed %d left %d unused objects", seed, unused)
		}
	}
}

func TestALatePairRewritesOnlyItsOwnFile(t *testing.T) {
	var text string
	for key := range 500 {
		text += pairLine("t", 2*key, "")
	}
	var written atomic.Int64
	store := hookedStore{new(memory), func(name string) error {
		if strings.HasSuffix(name, ".sst") {
			written.Add(1)
		}
		return nil
	}}
	o := Options{FileSize: 100, chunkSize: 200, Key: backup.NewKey()}
	b, err := Import(t.Context(), stream(strings.NewReader(text+pairLine("t", 301, ""))), store, o)
	if err != nil || b.Summary.Keys != 501 || written.Load() > b.Summary.Files+2 {
		t.Fatalf("the import gave %v, or wrote %d files for %+v", err, written.Load(), b)
	}
	_, err = Import(t.Context(), stream(strings.NewReader(text+pairLine("t", 302, ""))), new(memory), o)
	wantError(t, err, "line 501: duplicate", "first given on line 151 or later")
}
