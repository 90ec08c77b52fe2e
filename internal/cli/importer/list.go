package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/longshore-db/longshore/internal/cli/importer/records"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A Listing holds the inputs that a user's arguments name: files, folders, objects, prefixes, and "-" for a stream.
type Listing struct {
	Inputs  []Input
	folders []folder
	named   []Input                   // the files that no folder has added
	buckets map[string]objstore.Store // by URL
	outside map[string]bool           // the folders, by path or URL, that checkEnclosing has passed
	// unmarked is the first of the folders' files that no marker covers, if any.
	unmarked string
	absent   string // the first file of which a folder has only the checksum
}

// A folder is a directory or a prefix, as it was when it was listed.
type folder struct {
	name    string
	list    func(context.Context) ([]objstore.Entry, error) // names are relative to the folder
	entries []objstore.Entry                                // of its data files
}

// List finds every input, so that a missing one is reported before any is read. The caller closes the listing.
func List(ctx context.Context, arguments []string, stdin io.Reader) (*Listing, error) {
	l := &Listing{buckets: map[string]objstore.Store{}, outside: map[string]bool{}}
	for i, argument := range arguments {
		var err error
		switch {
		case argument == "-" && slices.Index(arguments, "-") < i:
			err = errors.New("standard input can be read only once")
		case argument == "-":
			l.Inputs = append(l.Inputs, Input{Name: "standard input", Reader: stdin})
		case isURL(argument):
			err = l.addURL(ctx, argument)
		default:
			err = l.addPath(ctx, argument)
		}
		if err != nil {
			l.Close()
			return nil, err
		}
	}
	return l, nil
}

var isURL = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://`).MatchString

// Close releases the connections to buckets.
func (l *Listing) Close() {
	for _, store := range l.buckets {
		_ = store.Close() // it only drops idle connections
	}
}

// CheckFinished fails unless the job that wrote each folder has marked it. The whole files of a job that was killed look like a smaller table.
func (l *Listing) CheckFinished() error {
	if l.absent != "" {
		return fmt.Errorf("%s is missing although its .crc file is there, as in a copy that was cut short; "+
			"copy the folder again, or if you know that it is whole, pass --assume-finished", l.absent)
	} else if l.unmarked == "" {
		return nil
	}
	return fmt.Errorf("no _SUCCESS file shows that the job which wrote %s has finished, so its folder may lack rows; "+
		"if you know that it is whole, pass --assume-finished", l.unmarked)
}

// CheckUnchanged fails if a file has changed since it was listed, or a folder has gained or lost one.
func (l *Listing) CheckUnchanged(ctx context.Context) error {
	for _, f := range l.folders {
		entries, err := f.list(ctx)
		if err == nil {
			entries, err = dataFiles(entries)
		}
		if err == nil && !slices.Equal(entries, f.entries) {
			err = errors.New("its files changed during the import; import it once nothing writes to it")
		}
		if err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
	}
	for _, in := range l.named {
		now, err := in.file.stat(ctx)
		if err == nil && (now.Size != in.size || now.ETag != in.etag) {
			err = errChanged
		}
		if err != nil {
			return fmt.Errorf("%s: %w", in.Name, err)
		}
	}
	return nil
}

// addNamed adds a file that an argument names.
func (l *Listing) addNamed(in Input) {
	l.Inputs = append(l.Inputs, in)
	l.named = append(l.named, in)
}

func (l *Listing) addPath(ctx context.Context, name string) error {
	info, err := os.Stat(name)
	if err != nil {
		return err
	}
	if !info.IsDir() && !info.Mode().IsRegular() {
		l.Inputs = append(l.Inputs, Input{Name: name})
		return nil
	}
	place, err := realPath(name)
	if err == nil {
		err = l.checkEnclosing(ctx, "", place, !info.IsDir(), localHolds)
	}
	switch {
	case err != nil:
		return err
	case info.IsDir():
		list := func(context.Context) ([]objstore.Entry, error) { return walk(name, "") }
		return l.addFolder(ctx, folder{name: name, list: list}, func(e objstore.Entry) Input {
			return localInput(strings.TrimSuffix(name, "/")+"/"+e.Name, path.Join(place, e.Name), e)
		})
	}
	e, err := localFile(name).stat(ctx)
	if err == nil {
		l.addNamed(localInput(name, place, e))
	}
	return err
}

func localInput(name, place string, e objstore.Entry) Input {
	seconds := fmt.Sprint(second(e.Written)) // which any copy that keeps times has too
	return Input{Name: name, file: localFile(name), size: e.Size, place: place, etag: e.ETag, version: seconds, partitions: partitionsOf(name)}
}

// realPath returns the absolute path of a file, with no links. That of /dev/stdin may lead to a deleted file, which keeps its name.
func realPath(name string) (string, error) {
	dir, err := os.Getwd()
	if !filepath.IsAbs(name) {
		if err != nil {
			return "", err
		}
		name = dir + "/" + name
	}
	resolved, _ := filepath.EvalSymlinks(name)
	return cmp.Or(resolved, name), nil
}

// walk lists the files under a folder of root, through any links. It lists a hidden folder by its name alone.
func walk(root, folder string) (entries []objstore.Entry, _ error) {
	children, err := os.ReadDir(root + "/" + folder)
	if err != nil {
		return nil, err
	}
	for _, child := range children {
		name := path.Join(folder, child.Name())
		if isHidden(child.Name()) {
			e, _ := statLocal(root+"/"+name, name) // only a marker's time matters, and that of a broken link does not
			entries = append(entries, objstore.Entry{Name: name, Written: e.Written})
			continue
		}
		info, err := os.Stat(root + "/" + name)
		var under []objstore.Entry
		switch {
		case err != nil:
		case info.IsDir():
			under, err = walk(root, name)
		case info.Mode().IsRegular():
			var e objstore.Entry
			e, err = statLocal(root+"/"+name, name)
			under = append(under, e)
		default:
			err = fmt.Errorf("%s is neither a file nor a folder", filepath.Join(root, name))
		}
		if entries = append(entries, under...); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// splitURL returns the URL of the bucket or root folder that a typed URL or path lies in, and the name under it.
func splitURL(typed string) (bucket *url.URL, name string, _ error) {
	canonical, err := objstore.NormalizeTyped(typed)
	if err == nil {
		bucket, err = url.Parse(canonical)
	}
	if err != nil {
		return nil, "", errors.New(strings.NewReplacer("the backup URL", "the URL", "the backup's path", "the path").Replace(err.Error()))
	}
	name, bucket.Path, bucket.RawPath = strings.TrimPrefix(bucket.Path, "/"), "/", ""
	return bucket, name, nil
}

// addURL adds the object at a URL, or else those in the folder of that name.
func (l *Listing) addURL(ctx context.Context, typed string) error {
	bucket, name, err := splitURL(typed)
	if err != nil {
		return err
	}
	if bucket.Scheme == "file" {
		return l.addPath(ctx, "/"+name)
	}
	if l.buckets[bucket.String()] == nil {
		store, err := objstore.Open(ctx, bucket.String(), objstore.Options{})
		if err != nil {
			return err
		}
		l.buckets[bucket.String()] = store
	}
	store := objstore.Retrying(l.buckets[bucket.String()])
	root := bucket.Scheme + "://" + bucket.Host
	input := func(name string, e objstore.Entry) Input {
		place := root + "/" + name
		served := e.ETag
		if bucket.Scheme == "gs" { // it does not promise that a download has the listed ETag
			served = ""
		}
		return Input{Name: place, file: object{store, store.Pinned(served, e.Generation), name, e.Size}, size: e.Size, place: place, etag: e.ETag, version: e.ETag, partitions: partitionsOf(name)}
	}
	var asObject error
	if before, _, _ := strings.Cut(typed, "?"); name != "" && !strings.HasSuffix(before, "/") {
		var e objstore.Entry
		if e, asObject = (object{store: store, name: name}).stat(ctx); asObject == nil {
			l.addNamed(input(name, e))
			return l.checkEnclosing(ctx, root, "/"+name, true, bucketHolds(store))
		}
		// S3 denies a missing object to those who may list only some prefixes. Some stores keep an empty object for a folder.
		if !errors.Is(asObject, fs.ErrNotExist) && !errors.Is(asObject, objstore.ErrDenied) && !errors.Is(asObject, objstore.ErrOutOfRange) {
			return asObject
		}
	}
	if err := l.checkEnclosing(ctx, root, "/"+name, false, bucketHolds(store)); err != nil {
		return err
	}
	list := func(ctx context.Context) ([]objstore.Entry, error) {
		entries, err := listPrefix(ctx, store, name)
		switch {
		case err != nil || len(entries) > 0:
			return entries, err
		case errors.Is(asObject, objstore.ErrOutOfRange):
			return nil, errEmpty
		case errors.Is(asObject, objstore.ErrDenied):
			return nil, asObject
		}
		return nil, errors.New("there is no such object, and none in a folder of that name; give a whole name, without wildcards")
	}
	return l.addFolder(ctx, folder{name: root + "/" + name, list: list}, func(e objstore.Entry) Input { return input(path.Join(name, e.Name), e) })
}

// listPrefix refuses a folder with an object that cannot be read by its name.
func listPrefix(ctx context.Context, store objstore.RetryingStore, prefix string) (entries []objstore.Entry, _ error) {
	var odd string
	err := store.ListForeign(ctx, prefix, func(e objstore.Entry) {
		if !fs.ValidPath(e.Name) || e.Name == "." {
			odd = cmp.Or(odd, e.Name)
		}
		entries = append(entries, objstore.Entry{Name: strings.TrimPrefix(e.Name, prefix+"/"), Size: e.Size, ETag: e.ETag, Written: e.Written, Generation: e.Generation})
	})
	if err == nil && odd != "" {
		err = fmt.Errorf(`the object %q cannot be read, since a part of its name is empty, "." or ".."; rename or delete it`, odd)
	}
	return entries, err
}

func (l *Listing) addFolder(ctx context.Context, f folder, input func(objstore.Entry) Input) error {
	entries, err := f.list(ctx)
	if err == nil {
		f.entries, err = dataFiles(entries)
	}
	if err == nil && len(f.entries) == 0 {
		err = errors.New("the folder has no data files")
	}
	if err == nil {
		err = checkCommitted(ctx, entries, f.entries, input)
	}
	var finished map[string]bool // the files that a marker covers
	if err == nil {
		finished, err = checkManifests(ctx, entries, f.entries, input)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.name, err)
	}
	for _, name := range markedFiles(entries, f.entries) {
		finished[name] = true
	}
	if name := absentFile(entries); name != "" && l.absent == "" {
		l.absent = input(objstore.Entry{Name: name}).Name
	}
	for _, e := range f.entries {
		in := input(e)
		in.finished = finished[e.Name]
		if !in.finished && l.unmarked == "" {
			l.unmarked = in.Name
		}
		l.Inputs = append(l.Inputs, in)
	}
	l.folders = append(l.folders, f)
	return nil
}

var (
	// unfinishedName matches what Hadoop's and Spark's writers, and programs that download, keep until they are done.
	unfinishedName = regexp.MustCompile(`^(_temporary|__magic.*|\.spark-staging-.*|\.hive-staging.*|.*\._COPYING_|.*\.[0-9a-z]{8}\.partial|.*_\.gstmp)$`)
	// tableLogName matches the logs of Delta Lake, Hudi, Spark's streaming and Iceberg. Their folders keep files that are no longer in the table.
	tableLogName = regexp.MustCompile(`^(_delta_log|\.hoodie|_spark_metadata|.*\.metadata\.json)$`)
)

func unfinishedError(sign string) error {
	return fmt.Errorf("%s shows that the job which writes here is still running, or has failed; import the output of a job that has finished", sign)
}

func tableLogError(log string) error {
	return fmt.Errorf("%s is a table's log, which says which of these files count, and is not read; write the table out as plain Parquet", log)
}

// isHidden follows Hadoop and Spark, whose markers and checksums have such names.
func isHidden(name string) bool {
	return name[0] == '.' || name[0] == '_' && !strings.Contains(name, "=") || strings.HasSuffix(name, "_$folder$")
}

// dataFiles returns the entries of a folder that hold data, in order.
func dataFiles(entries []objstore.Entry) (files []objstore.Entry, _ error) {
	names := map[string]bool{} // of files and folders
	for _, e := range entries {
		for name := path.Dir(e.Name); name != "." && !names[name+"/"]; name = path.Dir(name) {
			names[name+"/"] = true
		}
		names[e.Name] = true
	}
	for _, e := range entries {
		parts := strings.Split(e.Name, "/")
		folder, base := path.Split(e.Name)
		job, started := strings.CutPrefix(base, "_started_") // Databricks
		if slices.ContainsFunc(parts, unfinishedName.MatchString) || started && !names[folder+"_committed_"+job] {
			return nil, unfinishedError(e.Name)
		}
		if slices.ContainsFunc(parts, tableLogName.MatchString) {
			return nil, tableLogError(e.Name)
		}
		if !slices.ContainsFunc(parts, isHidden) && !isManifest(e.Name) && (e.Size > 0 || !names[e.Name+"/"]) {
			files = append(files, e)
		}
	}
	slices.SortFunc(files, func(a, b objstore.Entry) int { return compareNames(a.Name, b.Name) })
	return files, nil
}

// compareNames orders names with the numbers in them by value, so that data_9 comes before data_10.
func compareNames(a, b string) int {
	leadingDigits := func(s string) string { return s[:len(s)-len(strings.TrimLeft(s, "0123456789"))] }
	x, y := a, b
	for x != "" && y != "" {
		m, n := leadingDigits(x), leadingDigits(y)
		if m == "" || n == "" {
			m, n = x[:1], y[:1]
		}
		x, y = x[len(m):], y[len(n):]
		if leadingDigits(m) != "" && leadingDigits(n) != "" {
			m, n = strings.TrimLeft(m, "0"), strings.TrimLeft(n, "0")
		}
		if order := cmp.Or(cmp.Compare(len(m), len(n)), strings.Compare(m, n)); order != 0 {
			return order
		}
	}
	return cmp.Or(cmp.Compare(len(x), len(y)), strings.Compare(a, b))
}

// partitionsOf returns the columns that the folders of a path give, as Hive and Spark name them. Of two with one name, the inner counts.
func partitionsOf(file string) (partitions []records.Partition) {
	unescape := func(s string) string {
		if text, err := url.PathUnescape(s); err == nil && utf8.ValidString(text) {
			return text
		}
		return s
	}
	for folder := range strings.SplitSeq(path.Dir(file), "/") {
		if name, value, found := strings.Cut(folder, "="); found && name != "" && utf8.ValidString(folder) {
			p := records.Partition{Name: unescape(name), Value: unescape(value), Null: value == "__HIVE_DEFAULT_PARTITION__"}
			partitions = append(slices.DeleteFunc(partitions, func(outer records.Partition) bool { return outer.Name == p.Name }), p)
		}
	}
	return partitions
}
