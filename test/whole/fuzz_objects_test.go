package whole_test

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/longshore-db/longshore/test/whole"
)

// objects are those under one prefix of a store, by name.
type objects map[string][]byte

func readObjects(w *whole.World, prefix string) objects {
	found, dir := objects{}, os.DirFS(filepath.Join(w.Store.Dir, prefix))
	w.Must(fs.WalkDir(dir, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			found[name], err = fs.ReadFile(dir, name)
		}
		return err
	}))
	return found
}

// putAt makes them the only objects under a prefix.
func (o objects) putAt(w *whole.World, prefix string) {
	dir := filepath.Join(w.Store.Dir, prefix)
	w.Must(os.RemoveAll(dir))
	for name, content := range o {
		file := filepath.Join(dir, name)
		w.Must(errors.Join(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, content, 0o600)))
	}
}

// A spoiler changes objects at random. It mends the digests and sizes that lead to a change, or readers would not get that far.
type spoiler struct {
	*rand.Rand
	objects
	// texts are those that the sound objects have, such as ids and names, which may make sense in other places.
	texts []string
	steps []string
}

func (s *spoiler) note(format string, args ...any) {
	s.steps = append(s.steps, fmt.Sprintf(format, args...))
}

// spoil changes one object that no other names, or something that it leads to. Each folder of those is a kind of object.
func (s *spoiler) spoil(kind string) {
	var names []string
	for _, name := range slices.Sorted(maps.Keys(s.objects)) {
		if path.Dir(name) == kind && !strings.HasSuffix(name, ".spare") {
			names = append(names, name)
		}
	}
	name := names[len(names)-1]
	if s.IntN(4) == 0 || kind == "holds" {
		name = oneOf(s.Rand, names...)
	}
	s.note("%s", name)
	content := s.bytes(s.objects[name])
	if s.IntN(12) == 0 { // a name says much about a hold or a mark
		name = path.Join(oneOf(s.Rand, kind, "late", "points", "holds"), s.oddName(path.Base(name)))
		s.note("as %s", name)
	}
	if s.objects[name] = content; s.objects[name+".spare"] != nil {
		s.objects[name+".spare"] = content
	}
}

func (s *spoiler) oddName(name string) string {
	cut := s.IntN(len(name))
	return oneOf(s.Rand, name[:cut+1], name[:cut]+"9"+name[cut:], name[:cut]+"9"+name[cut+1:], name+"-of-1", name+".pruned", strings.TrimSuffix(name, ".json")+".pruned")
}

// mostSpoilt is the most that a spoiler unpacks or repeats, since it may meet its own work.
const mostSpoilt = 1 << 20

var (
	zstdWriter, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	zstdReader, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(mostSpoilt))
)

func gzipped(text []byte) []byte {
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	_, _ = zip.Write(text) // a buffer takes all
	_ = zip.Close()
	return packed.Bytes()
}

// bytes returns a changed copy of an object or extent, whatever its format.
func (s *spoiler) bytes(sound []byte) []byte {
	if s.IntN(25) == 0 {
		return s.raw(sound)
	} else if text, err := zstdReader.DecodeAll(sound, nil); err == nil && len(text) > 0 {
		if s.IntN(25) == 0 {
			s.note("unpacks to 2 GiB")
			return bytes.Repeat(zstdWriter.EncodeAll(bytes.Repeat([]byte(" "), 1<<20), nil), 2<<10)
		}
		return zstdWriter.EncodeAll(s.bytes(text), nil)
	} else if zip, err := gzip.NewReader(bytes.NewReader(sound)); err == nil {
		if s.IntN(8) == 0 {
			s.note("unpacks to 2 GiB")
			return bytes.Repeat(gzipped(bytes.Repeat([]byte(" "), 8<<20)), 256)
		}
		text, _ := io.ReadAll(io.LimitReader(zip, mostSpoilt)) // what is left of it will do
		return gzipped(s.bytes(text))
	}
	values := parseValues(sound)
	if len(values) == 0 {
		return s.raw(sound)
	}
	i := s.IntN(len(values))
	values[i] = s.value(values[i])
	var text []byte
	for _, value := range values {
		text = append(append(text, marshal(value)...), '\n')
	}
	return text
}

// parseValues returns nothing unless text is JSON, or lines of it.
func parseValues(text []byte) (values []any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	for decoder.UseNumber(); decoder.More(); {
		var value any
		if decoder.Decode(&value) != nil {
			return nil
		}
		values = append(values, value)
	}
	return values
}

func marshal(value any) []byte {
	text, _ := json.Marshal(value) // it came from JSON
	return text
}

func (s *spoiler) raw(sound []byte) []byte {
	changed := append(bytes.Clone(sound), make([]byte, max(0, 1-len(sound)))...)
	for range 1 + s.IntN(3) {
		at := s.IntN(len(changed))
		s.note("byte %d", at)
		copy(changed[at:], oneOf(s.Rand, "\x00", "\x01", "\x7f", "\xff", "\xff\xff\xff\xff\x07", "\xff\xff\xff\xff\xff\xff\xff\xff\x7f", string([]byte{changed[at] + 1})))
	}
	if s.IntN(8) == 0 {
		return changed[:s.IntN(len(changed))]
	}
	return changed
}

// optionalFields are left out of many objects.
var optionalFields = strings.Fields(`newest highest copied previous aside rejected overlaps after take_over disputed recovered format parent origin frozen plain
	include exclude stored_entries added folded_base64 start_base64 end_base64 offset slices changed_in missing_tables revoked_names`)

func (s *spoiler) value(sound any) any {
	if s.IntN(16) == 0 {
		return s.anyValue()
	}
	switch sound := sound.(type) {
	case map[string]any:
		return s.fields(sound)
	case []any:
		if len(sound) == 0 {
			return []any{s.anyValue()}
		}
		switch i := s.IntN(len(sound)); s.IntN(10) {
		case 0:
			return slices.Delete(sound, i, i+1)
		case 1:
			return slices.Repeat(sound, oneOf(s.Rand, 2, mostSpoilt/len(marshal(sound))+1))
		case 2:
			slices.Reverse(sound)
		default:
			sound[i] = s.value(sound[i])
		}
		return sound
	case json.Number:
		n, _ := sound.Int64() // or else 0
		return oneOf(s.Rand, 0, n+1, n-1, -n, oneOf(s.Rand, oddNumbers...), 1<<53-1, 16384)
	case string:
		return oneOf(s.Rand, sound[:s.IntN(len(sound)+1)], oneOf(s.Rand, s.texts...), oneOf(s.Rand, oddTexts...))
	case bool:
		return !sound
	}
	return s.anyValue()
}

func (s *spoiler) anyValue() any {
	text, id := oneOf(s.Rand, oneOf(s.Rand, s.texts...), oneOf(s.Rand, oddTexts...)), oneOf(s.Rand, s.texts...)
	return oneOf[any](s.Rand, nil, true, text, text, text, "AA==", oneOf(s.Rand, oddNumbers...), []any{}, []any{text}, []any{id, text}, []any{nil}, []any{map[string]any{}}, map[string]any{})
}

func (s *spoiler) fields(sound map[string]any) any {
	if inner, isEntry := sound["history"]; isEntry {
		changed := marshal(s.value(inner))
		return map[string]any{"history": json.RawMessage(changed), "sha256": fmt.Sprintf("%x", sha256.Sum256(changed))}
	}
	names := slices.Sorted(maps.Keys(sound))
	nested := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !bytes.ContainsRune(marshal(sound[name]), '{') })
	switch {
	case sound["sha256"] != nil && s.IntN(5) < 3 && s.follow(sound):
	case len(names) == 0 || s.IntN(6) == 0:
		name := oneOf(s.Rand, optionalFields...)
		sound[name] = s.anyValue()
		s.note("%s = %.80s", name, marshal(sound[name]))
	case s.IntN(8) == 0:
		name := oneOf(s.Rand, names...)
		s.note("without %s", name)
		delete(sound, name)
	default:
		if len(nested) > 0 && s.IntN(4) > 0 {
			names = nested
		}
		name := oneOf(s.Rand, names...)
		sound[name] = s.value(sound[name])
		s.note("%s = %.80s", name, marshal(sound[name]))
	}
	return sound
}

// follow changes the object or extent to which a reference leads, if it can find that.
func (s *spoiler) follow(reference map[string]any) bool {
	var to struct {
		Name         string
		Offset, Size int
	}
	if json.Unmarshal(marshal(reference), &to) != nil || to.Offset < 0 || to.Size < 1 || to.Size > len(s.objects[to.Name])-to.Offset {
		return false
	}
	s.note("%s at %d", to.Name, to.Offset)
	stored := s.objects[to.Name]
	changed := s.bytes(stored[to.Offset:][:to.Size])
	if strings.HasSuffix(to.Name, ".bundle") {
		reference["offset"], s.objects[to.Name] = len(stored), slices.Concat(stored, changed)
	} else {
		s.objects[to.Name] = changed
	}
	reference["size"], reference["sha256"] = len(changed), fmt.Sprintf("%x", sha256.Sum256(changed))
	return true
}

// runBriefly runs commands side by side, whatever comes of them, and then cancels the jobs that they have left.
func runBriefly(c *whole.Cluster, commands ...[]string) {
	var started []*whole.Command
	for _, args := range commands {
		command := c.Start(args...)
		defer time.AfterFunc(4*time.Second, command.Interrupt).Stop()
		started = append(started, command)
	}
	for _, command := range started {
		command.Wait()
	}
	for line := range strings.Lines(c.Run("jobs", "--json")) {
		var job struct{ ID, State string }
		if c.Must(json.Unmarshal([]byte(line), &job)); job.State == "running" || job.State == "paused" {
			cancel := c.Start("job", "cancel", job.ID)
			defer time.AfterFunc(time.Second, cancel.Interrupt).Stop()
			cancel.Wait()
		}
	}
}

// spoilInTurn spoils the objects under a prefix anew for each of some kinds, and calls read each time.
func spoilInTurn(w *whole.World, prefix string, sound objects, kinds []string, read func(turn int)) {
	var texts []string
	for _, name := range slices.Sorted(maps.Keys(sound)) {
		if id, isRoot := strings.CutPrefix(name, "points/"); isRoot {
			texts = append(texts, slices.Repeat([]string{strings.TrimSuffix(id, ".json")}, 8)...)
		}
		texts = append(texts, name)
	}
	for turn, kind := range kinds {
		s := &spoiler{Rand: w.Random, objects: maps.Clone(sound), texts: append(texts, tableNames...)}
		for range oneOf(w.Random, 1, 1, 1, 2, 3) {
			s.spoil(kind)
		}
		s.putAt(w, prefix)
		if w.Random.IntN(12) == 0 {
			name := oneOf(w.Random, slices.Sorted(maps.Keys(s.objects))...)
			s.note("%s has 2 GiB", name)
			w.Must(os.Truncate(filepath.Join(w.Store.Dir, prefix, name), 2<<30))
		}
		w.Logf("%q", s.steps)
		read(turn)
	}
}

// fillRepository gives a repository every kind of object.
func fillRepository(s *source) objects {
	s.Run("cert", "revoke", "gone", "--force")
	s.addPoint()
	s.put("a", "more", "1")
	s.addPoint() // with a list of changes
	s.Run("backup", "--repo", s.url, "--every", "1s", "--id", "standing", "--detach")
	for i := range 4 {
		time.Sleep(time.Second)
		s.put(tableNames[i], fmt.Sprint("k", i), "2") // slices, and a new table
		s.put("a", "more", fmt.Sprint(i))
	}
	s.put("b", "key", "3")
	time.Sleep(time.Second)
	s.Run("job", "cancel", "standing")
	sound := readObjects(s.World, "repo")
	for _, name := range slices.Sorted(maps.Keys(sound)) {
		if id, isRoot := strings.CutPrefix(name, "points/"); isRoot {
			s.newest = strings.TrimSuffix(id, ".json")
		}
	}
	sound["holds/restore-00000000000000aa-0-of-"+s.newest] = sound["points/"+s.newest+".json"]
	sound["holds/prune-00000000000000bb-1"] = []byte("data/gone\n")
	sound["late/backup-00000000000000cc-1"] = nil
	return sound
}

func TestFuzzedRepositoriesStopNoProcess(t *testing.T) {
	fuzz(t, 4, func(w *whole.World) {
		s := newSource(w, "main")
		s.MayBeDamaged = true
		sound, url, copied := fillRepository(s), s.url, w.Store.URL("copy")
		reader := w.NewCluster("reader", 3)
		reader.MayBeDamaged = true
		kinds := strings.Fields("history points points points holds history points points revocations history points points . late")
		spoilInTurn(w, "repo", sound, kinds, func(turn int) {
			prefix := fmt.Sprint(turn, "/")
			w.Must(os.RemoveAll(filepath.Join(w.Store.Dir, "copy")))
			runBriefly(reader,
				[]string{"backups", "list", url}, []string{"backups", "history", url, "a"}, []string{"backups", "copy", url, copied},
				[]string{"inspect", url, "--check"}, []string{"inspect", url, "--as-of", time.Now().Add(-time.Second).Format(time.RFC3339)},
				[]string{"plan", url, "--nodes", "3", "--no-probe"}, []string{"diff", url, "--from", s.newest},
				[]string{"restore", url, "--prefix", prefix}, []string{"restore", url, "--follow", "--prefix", "s" + prefix, "--detach"})
			runBriefly(s.Cluster, oneOf(w.Random,
				[]string{"diff", url}, []string{"restore", url, "--replace"}, []string{"backups", "prune", url, "--keep-last", "2"},
				[]string{"backups", "copy", copied, url, "--take-over"}, []string{"backup", "--repo", url, "--take-over"},
				[]string{"backup", "--repo", url, "--take-over", "--every", "1s", "--keep-last", "2"}))
		})
	})
}

func TestFuzzedImportsAndSingleBackupsStopNoProcess(t *testing.T) {
	fuzz(t, 1, func(w *whole.World) {
		c, url := w.NewCluster("main", 3), w.Store.URL("single")
		c.MayBeDamaged = true
		importPart := func(part string) []string {
			return []string{"import", "rows" + part + ".csv", "--table", "a", "--key", "id", "--to", url, "--part", part + "/2", "--own-input"}
		}
		for _, part := range []string{"1", "2"} {
			w.Must(os.WriteFile("rows"+part+".csv", []byte("id,name\n"+part+"a,x\n"+part+"b,y\n"), 0o600))
			c.Run(importPart(part)...)
		}
		parts := readObjects(w, "single")
		c.Run("import", "--join", "--to", url)
		joined := readObjects(w, "single")
		spoilInTurn(w, "single", parts, slices.Repeat([]string{"parts"}, 40), func(int) {
			runBriefly(c, oneOf(w.Random, importPart("2"), []string{"import", "--join", "--to", url}, []string{"import", "--join", "--to", url}))
		})
		spoilInTurn(w, "single", joined, slices.Repeat([]string{"."}, 30), func(turn int) {
			runBriefly(c, []string{"inspect", url, "--check"}, []string{"restore", url, "--prefix", fmt.Sprint(turn, "/")})
		})
	})
}
