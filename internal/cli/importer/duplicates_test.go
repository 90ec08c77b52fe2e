package importer

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/cli/importer/records"
)

func TestTheChosenDuplicateIsKeptAcrossFilesAndRuns(t *testing.T) {
	for _, form := range []struct{ table, header, row string }{
		{"t", "k,v\n", "%s,%s\n"},
		{"t", "", `{"k":%s,"v":%s}`}, // all on one line
		{"", "", `{"table":"t","key":%q,"value":%q}` + "\n"},
	} {
		for _, rule := range []OnDuplicate{KeepFirst, KeepLast} {
			random, want := rand.New(rand.NewPCG(1, 0)), map[string]string{}
			var inputs []Input
			for range 3 {
				text := []byte(form.header)
				for range 300 {
					key, value := strconv.Itoa(random.IntN(200)), strconv.Itoa(random.Int())
					if want[key] == "" || rule == KeepLast {
						want[key] = value
					}
					text = fmt.Appendf(text, form.row, key, value)
				}
				inputs = append(inputs, stream(strings.NewReader(string(text)))...)
			}
			var store memory
			o := Options{Table: form.table, Columns: records.Columns{Key: []string{"k"}, Value: "v"}, OnDuplicate: rule, FileSize: 500, chunkSize: 2000, fanIn: 3}
			if _, err := Import(t.Context(), inputs, &store, o); err != nil {
				t.Fatal(err)
			}
			if !reflect.DeepEqual(backuptest.Read(t, &store), contents{"t": want}) {
				t.Errorf("rule %d kept the wrong pairs of %q", rule, form.row)
			}
		}
	}
}
