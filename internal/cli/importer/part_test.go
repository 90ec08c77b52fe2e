package importer

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
)

// ranges writes files that each hold a range of the keys, in descending order.
func ranges(t *testing.T, count int) ([]Input, map[string]string) {
	files, want := map[string]string{}, map[string]string{}
	for i := range count {
		text := "id\n"
		for key := 1000 + 10*i + 9; key >= 1000+10*i; key-- {
			text, want[fmt.Sprint(key)] = text+fmt.Sprintln(key), fmt.Sprintf(`{"id":"%d"}`, key)
		}
		files[fmt.Sprintf("data_%d.csv", i)] = text
	}
	return list(t, writeFolder(t, files)), want
}

func mustStore(t *testing.T, inputs []Input, store Store, o Options, of int, numbers ...int) {
	t.Helper()
	for _, number := range numbers {
		if _, err := ImportPart(t.Context(), inputs, store, Part{Number: number, Of: of}, o); err != nil {
			t.Error(err)
		}
	}
}

func TestAnyNumberOfPartsMakesTheSameBackup(t *testing.T) {
	inputs, want := ranges(t, 12)
	o := keyedBy("id")
	o.FileSize = 60
	for _, of := range []int{1, 5, 12, 17} {
		var store memory
		var machines sync.WaitGroup
		for number := range 2 * of { // every part twice, at once
			machines.Go(func() { mustStore(t, inputs, &store, o, of, number/2+1) })
		}
		machines.Wait()
		if err := backup.CheckAbsent(t.Context(), &store); err != nil {
			t.Errorf("before the join: %v", err)
		}
		b, err := Join(t.Context(), &store, o)
		if err != nil || !maps.Equal(backuptest.Read(t, &store)["t"], want) {
			t.Fatalf("%d parts gave %v, or other pairs", of, err)
		}
		if unused := len(store.Objects()) - int(b.Summary.Files) - len(b.Pages()) - 1 - of; unused != 0 {
			t.Errorf("%d parts left %d unused objects", of, unused)
		}
		if _, err := ImportPart(t.Context(), inputs, &store, Part{Number: 1, Of: of}, o); !errors.Is(err, backup.ErrExists) {
			t.Errorf("a part after the join gave %v", err)
		}
	}
}

func TestTheJoinRefusesPartsThatDoNotMakeOneWhole(t *testing.T) {
	inputs, _ := ranges(t, 8)
	o, valued, encrypted := keyedBy("id"), keyedBy("id"), keyedBy("id")
	valued.Columns.Value, encrypted.Key = "id", backup.NewKey()
	own := func(store Store, number int, text string) {
		if _, err := ImportPart(t.Context(), stream(strings.NewReader(text)), store, Part{number, 3, true}, o); err != nil {
			t.Error(err)
		}
	}
	for want, fill := range map[string]func(*memory){
		"no part has":                      func(*memory) {},
		"parts 1, 3 to 6 of 8 are missing": func(s *memory) { mustStore(t, inputs, s, o, 8, 2, 7, 8) },
		"part 2 of 2 is missing":           func(s *memory) { mustStore(t, inputs, s, o, 2, 1) },
		"1 and 3 differ in number":         func(s *memory) { mustStore(t, inputs, s, o, 2, 1, 2); mustStore(t, inputs, s, o, 3, 3) },
		"1 and 2 differ in --value":        func(s *memory) { mustStore(t, inputs, s, o, 2, 1); mustStore(t, inputs, s, valued, 2, 2) },
		"1 and 2 differ in input":          func(s *memory) { mustStore(t, inputs[:4], s, o, 2, 1); mustStore(t, inputs[4:], s, o, 2, 2) },
		"part 2 cannot be read":            func(s *memory) { mustStore(t, inputs, s, o, 2, 1); mustStore(t, inputs, s, encrypted, 2, 2) },
		"parts 1 and 3 overlap":            func(s *memory) { own(s, 1, "id\nb\nc\n"); own(s, 2, "id\nx\n"); own(s, 3, "id\na\nb\n") },
		"have no records":                  func(s *memory) { own(s, 1, "id,v\n"); own(s, 2, "id,v\n"); own(s, 3, "id,v\n") },
	} {
		var store memory
		fill(&store)
		before := len(store.Objects())
		_, err := Join(t.Context(), &store, o)
		if wantError(t, err, want); len(store.Objects()) != before {
			t.Errorf("the join that gave %v changed the store", err)
		}
	}
}

func TestInputsOfTheSameNamesAndSizesAreToldApart(t *testing.T) {
	dir, places := inBothPlaces(t, map[string]string{"monday/1.csv": "id\n1\n", "tuesday/1.csv": "id\n2\n"})
	changed := time.Now()
	for _, place := range places {
		for _, name := range []string{"", "/1.csv"} {
			monday := describe(list(t, place("monday"+name)))
			if monday != describe(list(t, place("monday"+name))) || monday == describe(list(t, place("tuesday"+name))) {
				t.Errorf("%s differs from itself, or passes for another", place("monday"+name))
			}
			changed = changed.Add(time.Minute)
			if err := os.Chtimes(dir+"/monday/1.csv", changed, changed); err != nil || monday == describe(list(t, place("monday"+name))) {
				t.Errorf("%s is the same once it is written again (%v)", place("monday"+name), err)
			}
		}
	}
}

func TestAPartThatIsStoredIsNeverReplaced(t *testing.T) {
	var store memory
	run := func(text string, o Options) (Stored, error) {
		return ImportPart(t.Context(), stream(strings.NewReader(text)), &store, Part{1, 1, true}, o)
	}
	o := settingAside(t, keyedBy("id"))
	const text = "id,v\n1,a\n2\n"
	for _, repeated := range []bool{false, true} {
		if stored, err := run(text, o); err != nil || stored.Repeated != repeated || stored.BadRows != 1 {
			t.Errorf("got %+v, %v", stored, err)
		}
	}
	_, err := run("id,v\n1,b\n", o)
	wantError(t, err, "with other pairs", "parts/1")
	_, err = run(text, keyedBy("v"))
	wantError(t, err, "differ in --key")
	if b, err := Join(t.Context(), &store, o); err != nil || b.BadRows != 1 || backuptest.Read(t, &store)["t"]["1"] != `{"id":"1","v":"a"}` {
		t.Errorf("the join gave %v, or other pairs", err)
	}
}

func TestAKilledPartIsRunAgainAlone(t *testing.T) {
	inputs, want := ranges(t, 4)
	o := keyedBy("id")
	o.FileSize = 60
	store, dir := openFolder(t)
	mustStore(t, inputs, store, o, 2, 1)
	errKilled := errors.New("killed")
	if _, err := ImportPart(t.Context(), inputs, interrupted{store, func(verb, name string) error {
		if verb == "delete" || strings.HasSuffix(name, "3.sst") {
			return errKilled
		}
		return nil
	}}, Part{Number: 2, Of: 2}, o); !errors.Is(err, errKilled) {
		t.Fatal(err)
	}
	mustStore(t, inputs, store, o, 2, 2)

	// A file that a part has lost is noticed, and its part is named.
	second, err := readReceipt(t.Context(), store, nil, 2)
	if err != nil || store.Delete(t.Context(), second.Entries[1].Name) != nil {
		t.Fatal(err)
	}
	_, err = Join(t.Context(), store, o)
	wantError(t, err, "part 2: ", "delete parts/2")
	if err := errors.Join(store.Delete(t.Context(), "parts/2"), os.RemoveAll(dir+"/data/"+second.Attempt)); err != nil {
		t.Fatal(err)
	}
	mustStore(t, inputs, store, o, 2, 2)

	if _, err := Join(t.Context(), store, o); err != nil || !maps.Equal(backuptest.Read(t, store)["t"], want) {
		t.Fatalf("the join gave %v, or other pairs", err)
	}
	if left, _ := fs.Glob(os.DirFS(dir), "data/*"); len(left) != 2 {
		t.Errorf("two parts left %v", left)
	}
}
