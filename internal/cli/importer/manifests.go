package importer

import (
	"bufio"
	"context"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// isManifest matches the file in which Redshift lists the others. Its name begins as theirs do: it is orders_manifest beside orders_0000_part_00.
var isManifest = regexp.MustCompile(`(^|/)([^/]*[^[:alnum:]/])?manifest$`).MatchString

// checkManifests fails unless a folder has exactly the files that its manifests list, with any sizes that those give. It returns those.
// A manifest gives whole URLs, and the folder may be a copy, so only their ends are compared.
func checkManifests(ctx context.Context, entries, files []objstore.Entry, input func(objstore.Entry) Input) (listed map[string]bool, _ error) {
	listed, present, sizes := map[string]bool{}, map[string]bool{}, map[string]int64{}
	for _, e := range files {
		present[e.Name] = true
		sizes[e.Name] = e.Size
	}
	starts := map[string]string{} // by the start of the names that it covers, each manifest
	for _, e := range entries {
		if !isManifest(e.Name) || slices.ContainsFunc(strings.Split(e.Name, "/"), isHidden) || e.Size == 0 {
			continue
		}
		var manifest struct {
			Entries []struct {
				URL  string `json:"url"`
				Meta struct {
					Size *int64 `json:"content_length"`
				} `json:"meta"`
			} `json:"entries"`
		}
		err := input(e).read(ctx, func(r *bufio.Reader) error { return json.UnmarshalRead(r, &manifest) })
		if err == nil && manifest.Entries == nil {
			err = fmt.Errorf("%s has no entries", e.Name)
		}
		if err != nil {
			return nil, fmt.Errorf("cannot read the folder's manifest as Redshift's, so name the files one by one: %w", err)
		}
		starts[strings.TrimSuffix(e.Name, "manifest")] = e.Name
		for _, entry := range manifest.Entries {
			name := entry.URL
			for found := true; found && !present[path.Join(path.Dir(e.Name), name)]; {
				_, name, found = strings.Cut(name, "/")
			}
			if name == "" {
				return nil, fmt.Errorf("%s lists %s, which the folder lacks", e.Name, entry.URL)
			}
			name = path.Join(path.Dir(e.Name), name)
			if size := entry.Meta.Size; size != nil && *size != sizes[name] {
				return nil, fmt.Errorf("%s has %d bytes, and %s says %d, so it is cut short or from another job; copy or unload it again", name, sizes[name], e.Name, *size)
			}
			listed[name] = true
		}
	}
	for _, e := range files {
		for length := 0; length < len(e.Name) && !listed[e.Name]; length++ {
			if manifest := starts[e.Name[:length]]; manifest != "" {
				return nil, fmt.Errorf("%s does not list %s, which an earlier job may have left; delete it, or unload to a new folder", manifest, e.Name)
			}
		}
	}
	return listed, nil
}
