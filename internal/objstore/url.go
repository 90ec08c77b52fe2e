package objstore

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"unicode/utf8"
)

// location is a parsed store URL. Exactly one of dir and bucket is set.
type location struct {
	dir string // absolute

	bucket   string
	prefix   string // without leading or trailing slashes
	endpoint string
	region   string
}

var (
	schemePattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://`)
	bucketPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	regionPattern = regexp.MustCompile(`^[A-Za-z0-9_-]+$`)

	// A refused URL may hold a secret anywhere, so these errors never quote it.
	errURLForm     = errors.New("the backup URL is not valid: use s3://bucket/prefix, file:///path or a plain path")
	errURLSecret   = errors.New("the backup URL holds credentials: remove them, and give them to each process through the standard AWS settings")
	errURLOption   = errors.New("the backup URL has an unknown or repeated option: s3:// URLs take only endpoint and region, and credentials come from the standard AWS settings")
	errURLEndpoint = errors.New("the backup URL's endpoint is not valid: use http://host:port or https://host")
	errURLText     = errors.New("the backup's path is not UTF-8: rename the folder, or give a link to it")
	errURLRegion   = errors.New("the backup URL's region is not valid: use a name such as us-east-1")
)

// Normalize checks a backup URL and returns its one canonical spelling. It accepts
// s3://bucket/prefix with optional endpoint and region options, file:///path, and a plain path, which
// it makes absolute. The result holds no credentials, so it can be stored and logged.
func Normalize(url string) (string, error) {
	at, err := parseLocation(url)
	if err != nil {
		return "", err
	}
	return at.String(), nil
}

func (l location) String() string {
	if l.dir != "" {
		return (&url.URL{Scheme: "file", Path: filepath.ToSlash(l.dir)}).String()
	}
	var options []string
	if l.endpoint != "" {
		// Colons and slashes are legal in a query, and the URL stays readable with them.
		options = append(options, "endpoint="+strings.NewReplacer("%3A", ":", "%2F", "/").Replace(url.QueryEscape(l.endpoint)))
	}
	if l.region != "" {
		options = append(options, "region="+l.region)
	}
	return (&url.URL{Scheme: "s3", Host: l.bucket, Path: l.prefix, RawQuery: strings.Join(options, "&")}).String()
}

func parseLocation(raw string) (location, error) {
	if raw == "" {
		return location{}, errURLForm
	}
	if !schemePattern.MatchString(raw) {
		dir, err := filepath.Abs(raw)
		if err != nil {
			return location{}, fmt.Errorf("resolve the backup path: %w", err)
		}
		return directory(dir)
	}
	// A secret key may hold a slash, which hides the "@" from url.Parse.
	_, rest, _ := strings.Cut(raw, "://")
	if authority, _, _ := strings.Cut(rest, "/"); strings.Contains(authority, "@") ||
		strings.Contains(authority, ":") && strings.Contains(rest, "@") {
		return location{}, errURLSecret
	}
	u, err := url.Parse(raw)
	if err != nil || strings.Contains(raw, "#") {
		return location{}, errURLForm
	}
	switch {
	case u.Scheme == "s3":
		return parseS3(u)
	case u.Scheme != "file" || u.Host != "" && u.Host != "localhost" || u.Path == "":
		return location{}, errURLForm
	case u.RawQuery != "":
		return location{}, errURLOption
	}
	return directory(filepath.Clean(filepath.FromSlash(u.Path)))
}

// directory refuses a path that could not be quoted in the cluster's messages.
func directory(path string) (location, error) {
	if !utf8.ValidString(path) {
		return location{}, errURLText
	}
	return location{dir: path}, nil
}

func parseS3(u *url.URL) (location, error) {
	at := location{bucket: u.Host, prefix: strings.Trim(u.Path, "/")}
	if !bucketPattern.MatchString(at.bucket) || at.prefix == "." || at.prefix != "" && !fs.ValidPath(at.prefix) {
		return location{}, errURLForm
	}
	options, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return location{}, errURLForm
	}
	for name, values := range options {
		if name != "endpoint" && name != "region" || len(values) > 1 {
			return location{}, errURLOption
		}
	}
	if at.region = options.Get("region"); at.region != "" && !regionPattern.MatchString(at.region) {
		return location{}, errURLRegion
	}
	if at.endpoint = strings.TrimRight(options.Get("endpoint"), "/"); at.endpoint == "" {
		return at, nil
	}
	if strings.Contains(at.endpoint, "@") {
		return location{}, errURLSecret
	}
	endpoint, err := url.Parse(at.endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || strings.ContainsAny(at.endpoint, "?#") {
		return location{}, errURLEndpoint
	}
	return at, nil
}
