package importer

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// jobID matches the id that Spark puts into the names of all files of one job.
var jobID = regexp.MustCompile(`[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`)

// checksumName matches the file in which Hadoop keeps the checksum of another beside it.
var checksumName = regexp.MustCompile(`^\.(.+)\.crc$`)

// longPause is longer than a copy is taken to need for its next file.
const longPause = time.Minute

// markedFiles returns the names of the data files for which a _SUCCESS file among a folder's entries, beside or above them, vouches.
//
// A job that appends leaves the last job's marker in place until it succeeds. So if one job's files are all as old as the
// marker, it vouches for no later file of another. Lateness alone shows nothing, since a copy may write the marker first.
// Of the files whose names show no job, those from before the marker count as one, and the rest as another.
// A file of the marker's own second is not late, so that a quick copy may write them in any order. It counts as
// from before the marker if a long pause follows, since many stores give only whole seconds.
func markedFiles(entries, files []objstore.Entry) (names []string) {
	markers := map[string]int64{} // by folder, when each was written
	for _, e := range entries {
		if path.Base(e.Name) == "_SUCCESS" {
			markers[path.Dir(e.Name)] = e.Written
		}
	}
	under := map[string][]objstore.Entry{} // by the folder of the nearest marker
	for _, e := range files {
		for folder := e.Name; folder != "."; {
			folder = path.Dir(folder)
			if _, marked := markers[folder]; marked {
				under[folder] = append(under[folder], e)
				break
			}
		}
	}
	type job struct{ folder, id string }
	jobs := map[job][]objstore.Entry{}
	late := map[job]bool{}
	for folder, files := range under {
		written := markers[folder]
		isLate := func(e objstore.Entry) bool { return second(e.Written) > second(written) }
		paused := !slices.ContainsFunc(files, func(e objstore.Entry) bool { return isLate(e) && time.Duration(e.Written-written) <= longPause })
		for _, e := range files {
			j := job{folder, jobID.FindString(path.Base(e.Name))}
			if j.id == "" && (e.Written < written || paused && !isLate(e)) {
				j.id = "earlier"
			}
			jobs[j], late[j] = append(jobs[j], e), late[j] || isLate(e)
		}
	}
	spent := map[string]bool{} // the markers that an earlier job accounts for
	for j := range jobs {
		spent[j.folder] = spent[j.folder] || !late[j]
	}
	for j, files := range jobs {
		for _, e := range files {
			if !late[j] || !spent[j.folder] {
				names = append(names, e.Name)
			}
		}
	}
	return names
}

// absentFile returns a data file that a folder's entries lack although they have Hadoop's checksum of it, or "".
// A copy in order of name brings the marker and all checksums before any data.
func absentFile(entries []objstore.Entry) string {
	present := map[string]bool{}
	for _, e := range entries {
		present[e.Name] = true
	}
	for _, e := range entries {
		folder, base := path.Split(e.Name)
		if found := checksumName.FindStringSubmatch(base); found != nil {
			if name := folder + found[1]; !present[name] && !slices.ContainsFunc(strings.Split(name, "/"), isHidden) {
				return name
			}
		}
	}
	return ""
}

func second(unixNanos int64) int64 { return time.Unix(0, unixNanos).Unix() }
