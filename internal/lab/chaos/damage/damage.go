// Package damage spoils a stopped process's files, and finds in a log the damage that no fault explains.
//
// Damage is repaired from other replicas, so clients would never show the lost sync or stray write behind it.
package damage

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
)

// A Cause is a fault that explains some of what a process logs.
type Cause int

// The causes.
const (
	LostDisk    Cause = iota // an empty or an old one
	DamagedFile              // with a wrong byte, or missing
	PlantedPanic
)

// symptoms are what a process logs when it gives up on something that it stored, or survives a bug.
var symptoms = [...]struct {
	line   *regexp.Regexp
	causes []Cause
}{
	{regexp.MustCompile(`"msg":"(stored data|the disk|the log database) is damaged.*`), []Cause{DamagedFile}},
	{regexp.MustCompile(`"msg":"the replica (is broken|cannot start).*`), []Cause{DamagedFile, LostDisk}},
	{regexp.MustCompile(`"msg":"recovered from a panic.*`), []Cause{PlantedPanic}},
}

// harmless matches replicas that are given up by design: one whose node restarted before it had
// joined, and one that a merge has overtaken.
var harmless = regexp.MustCompile(`(the replica is not on this disk|has taken over the replica's keys)"`)

// Excuses holds from where in each log each symptom is explained. The zero value has none. It is safe for concurrent use.
type Excuses struct{ from sync.Map }

type excuse struct {
	log     string
	symptom int
}

// Add explains the symptoms of a cause from the present end of a log on.
func (e *Excuses) Add(logFile string, cause Cause) {
	info, err := os.Stat(logFile)
	for i, s := range symptoms {
		if err == nil && slices.Contains(s.causes, cause) {
			e.from.LoadOrStore(excuse{logFile, i}, info.Size())
		}
	}
}

// Unexplained returns the first line of each symptom that a log shows before any fault had explained it.
func (e *Excuses) Unexplained(logFile string) (found [][]byte) {
	log, _ := os.ReadFile(logFile) // The process may never have run.
	for i, s := range symptoms {
		unexcused := log
		if from, ok := e.from.Load(excuse{logFile, i}); ok {
			unexcused = log[:from.(int64)]
		}
		if lines := slices.DeleteFunc(s.line.FindAll(unexcused, -1), harmless.Match); len(lines) > 0 {
			found = append(found, lines[0])
		}
	}
	return found
}

// Spoil changes one byte of a file in a folder, or deletes the file, and says which.
func Spoil(dir string, random *rand.Rand) (what string, _ error) {
	var files []string
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil && info.Size() > 0 {
				files = append(files, path)
			}
		}
		return err
	})
	if err != nil || len(files) == 0 {
		return "nothing to damage in " + dir, err
	}
	path := files[random.IntN(len(files))]
	if random.IntN(3) == 0 {
		return "delete " + path, os.Remove(path)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	at := random.IntN(len(data))
	data[at] ^= 0xff
	return fmt.Sprintf("change byte %d of %d in %s", at, len(data), path), os.WriteFile(path, data, 0o600)
}
