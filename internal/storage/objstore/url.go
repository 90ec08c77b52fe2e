package objstore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/longshore-db/longshore/internal/base/fspath"
	"github.com/longshore-db/longshore/internal/base/mounts"
)

// location is a parsed store URL. Exactly one of dir and bucket is set.
type location struct {
	dir string // absolute

	scheme  string // a key of schemes
	bucket  string
	prefix  string // without leading or trailing slashes
	options map[string]string
}

var (
	schemePattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://`)
	bucketPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	escapePattern = regexp.MustCompile(`%[0-9A-Fa-f]{2}`)
	// escapesPattern takes in all the bytes of a character.
	escapesPattern = regexp.MustCompile(`(%[0-9A-Fa-f]{2})+`)
	regionPattern  = regexp.MustCompile(`^[A-Za-z0-9_-]+$`)
	// strayURLPattern matches a URL that has lost or gained characters at its start, and so would pass for a folder's name.
	strayURLPattern = regexp.MustCompile(`(?i)://|https?:/|^\W*(s3|gs|azblob|https?)\W?//`)
	// signaturePattern matches the secret parameters of the clouds' signed URLs, even if those have been escaped into a path.
	signaturePattern = regexp.MustCompile(`(?i)([?&;]|%3F|%26)(sig|signature|x-(amz|goog)-(signature|credential|security-token))(=|%3D)`)
	// connectionPattern matches the secret parts of Azure's connection strings.
	connectionPattern = regexp.MustCompile(`(?i)(^|;|%3B)[\s"']*(AccountKey|SharedAccessSignature)(=|%3D)`)

	// A refused URL may hold a secret anywhere, so these errors never quote it.
	errURLForm      = errors.New("the backup URL is not valid: use s3://bucket/prefix, gs://bucket/prefix, azblob://container/prefix, file:///path or a plain path")
	errURLSecret    = errors.New("the backup URL holds credentials: remove them, and give them to each process through the cloud's standard settings")
	errURLStray     = errors.New("the backup's path looks like a mistyped URL: begin a URL with exactly s3://, gs://, azblob:// or file://; for a folder of this name, put ./ in front")
	errURLOption    = errors.New("the backup URL has an unknown or repeated option: write a ? that is part of a name as %3F")
	errURLHash      = errors.New("the backup URL has a #: write it as %23")
	errURLPercent   = errors.New("the backup URL has a % that starts no escape: write it as %25")
	errURLPrefix    = errors.New("the backup URL's prefix is not valid: use UTF-8 text with single slashes, and no . or .. parts")
	errURLBackslash = errors.New("the backup URL has a backslash, which Azure stores as a slash: write a slash")
	errURLControl   = errors.New("the backup URL has a control character, such as a tab or a carriage return: choose a name without it")
	errURLText      = errors.New("the backup's path is not UTF-8: rename the folder, or give a link to it")
)

// Normalize checks a backup URL and returns its one canonical spelling. It accepts
// SCHEME://bucket/prefix with that scheme's options, file:///path, and a plain path, which
// it makes absolute. The result holds no credentials, so it can be stored and logged.
func Normalize(url string) (string, error) {
	at, err := parseLocation(url)
	if err != nil {
		return "", err
	}
	return at.String(), nil
}

// NormalizeTyped is Normalize for a URL that a user typed. In a bucket's prefix, it also refuses the
// escapes that only the canonical spelling has, such as %20.
func NormalizeTyped(typed string) (string, error) {
	canonical, err := Normalize(typed)
	if err != nil || !isCloud(canonical) {
		return canonical, err
	}
	path, _, _ := strings.Cut(typed, "?")
	for _, escapes := range escapesPattern.FindAllString(path, -1) {
		text, _ := url.PathUnescape(escapes)
		for _, char := range text {
			if !typedEscaped(char) {
				escape := url.PathEscape(string(char))
				return "", fmt.Errorf("the backup URL has %s, which can mean two things: write %q itself for that character, or %s for that text",
					escape, char, url.PathEscape(escape))
			}
		}
	}
	return canonical, nil
}

// CheckDestination refuses to write to a canonical URL with a control character, which stores alter in their listings.
// A backup that is already there can still be read.
func CheckDestination(canonical string) error {
	if text, _ := url.PathUnescape(canonical); strings.ContainsFunc(text, unicode.IsControl) {
		return errURLControl
	}
	return nil
}

// InWorkingFolder reports whether a valid URL, as it was typed, is a relative path whose nearest existing folder is the working one.
// Someone may just have made that to work in, whereas any other empty folder may be a bare mount point.
func InWorkingFolder(typed string) bool {
	return !schemePattern.MatchString(typed) && !filepath.IsAbs(typed) && filepath.Clean(mounts.Deepest(typed)) == "."
}

// typedEscaped reports whether a character of a bucket's prefix is typed as an escape.
func typedEscaped(char rune) bool {
	return strings.ContainsRune("%#?", char) || unicode.IsControl(char)
}

// Typed returns the spelling of a canonical URL that is shown to users, and that NormalizeTyped takes back.
func Typed(canonical string) string {
	if !isCloud(canonical) {
		return canonical
	}
	path, _, _ := strings.Cut(canonical, "?")
	return escapesPattern.ReplaceAllStringFunc(path, func(escapes string) string {
		text, _ := url.PathUnescape(escapes)
		var typed strings.Builder
		for _, char := range text {
			if typedEscaped(char) {
				typed.WriteString(url.PathEscape(string(char)))
			} else {
				typed.WriteRune(char)
			}
		}
		return typed.String()
	}) + canonical[len(path):]
}

func (l location) String() string {
	if l.dir != "" {
		return (&url.URL{Scheme: "file", Path: filepath.ToSlash(l.dir)}).String()
	}
	var options []string
	for _, name := range slices.Sorted(maps.Keys(l.options)) {
		// Colons and slashes are legal in a query, and the URL stays readable with them.
		options = append(options, name+"="+strings.NewReplacer("%3A", ":", "%2F", "/").Replace(url.QueryEscape(l.options[name])))
	}
	return (&url.URL{Scheme: l.scheme, Host: l.bucket, Path: l.prefix, RawQuery: strings.Join(options, "&")}).String()
}

func parseLocation(raw string) (location, error) {
	if raw == "" {
		return location{}, errURLForm
	}
	if signaturePattern.MatchString(raw) || connectionPattern.MatchString(raw) {
		return location{}, errURLSecret
	}
	if !schemePattern.MatchString(raw) {
		// A URL may have lost a slash, as when paths are joined, or gained a space.
		if name, _, ok := strings.Cut(strings.ToLower(strings.TrimSpace(raw)), ":"); ok && (name == "file" || isCloud(name+"://")) {
			return location{}, fmt.Errorf("the backup URL must begin with exactly %s://; for a folder of this name, put ./ in front", name)
		}
		if strayURLPattern.MatchString(raw) && !strings.HasPrefix(raw, "./") && !filepath.IsAbs(raw) {
			return location{}, errURLStray
		}
		return directory(raw)
	}
	// A secret key may hold a slash, which hides the "@" from url.Parse.
	_, rest, _ := strings.Cut(raw, "://")
	if authority, _, _ := strings.Cut(rest, "/"); strings.Contains(authority, "@") ||
		strings.Contains(authority, ":") && strings.Contains(rest, "@") {
		return location{}, errURLSecret
	}
	if strings.Contains(raw, "#") {
		return location{}, errURLHash
	}
	if _, err := url.PathUnescape(raw); err != nil {
		return location{}, errURLPercent
	}
	u, err := url.Parse(raw)
	if err != nil {
		return location{}, errURLForm
	}
	switch {
	case u.ForceQuery:
		return location{}, errURLOption
	case isCloud(u.String()):
		typed, _, _ := strings.Cut(rest, "?")
		if err := checkEscapes(typed); err != nil {
			return location{}, err
		}
		return parseBucket(u)
	case u.Scheme != "file" || u.Host != "" && u.Host != "localhost" || u.Path == "":
		return location{}, errURLForm
	case u.RawQuery != "":
		return location{}, errURLOption
	}
	return directory(filepath.FromSlash(u.Path))
}

// checkEscapes refuses an escape of a character that needs none. The AWS tools take such a prefix
// letter for letter, so there is no telling which was meant.
func checkEscapes(typed string) error {
	for _, escape := range escapePattern.FindAllString(typed, -1) {
		if char, _ := url.PathUnescape(escape); (&url.URL{Path: "/" + char}).EscapedPath() == "/"+char {
			return fmt.Errorf("the backup URL has %s, which can mean two things: write %s for that character, or %%25%s for these three", escape, char, escape[1:])
		}
	}
	return nil
}

// directory makes a path absolute, and refuses one that could not be quoted in the cluster's messages.
func directory(path string) (location, error) {
	path, err := fspath.ResolveParents(path)
	if err == nil {
		path, err = filepath.Abs(path)
	}
	if err != nil {
		return location{}, fmt.Errorf("resolve the backup path: %w", err)
	}
	if !utf8.ValidString(path) {
		return location{}, errURLText
	}
	return location{dir: path}, nil
}

func parseBucket(u *url.URL) (location, error) {
	at := location{scheme: u.Scheme, bucket: u.Host}
	if !bucketPattern.MatchString(at.bucket) {
		return location{}, errURLForm
	}
	if prefix := strings.TrimPrefix(u.Path, "/"); prefix != "" {
		if at.prefix = strings.TrimSuffix(prefix, "/"); at.prefix == "." || !fs.ValidPath(at.prefix) {
			return location{}, errURLPrefix
		}
	}
	if at.scheme == "azblob" && strings.Contains(at.prefix, `\`) {
		return location{}, errURLBackslash
	}
	var err error
	at.options, err = parseOptions(u.Scheme, u.RawQuery)
	return at, err
}

// isCloud reports whether a canonical URL names a bucket.
func isCloud(canonical string) bool {
	name, _, _ := strings.Cut(canonical, "://")
	_, ok := schemes[name]
	return ok
}

// IsFolder reports whether a canonical URL names a directory.
func IsFolder(canonical string) bool { return !isCloud(canonical) }

// SamePlace reports whether two valid URLs differ at most in options that say how to reach or store objects, and not where.
// Others may lead to one place too, through links or a process's settings, but only the store can show that.
func SamePlace(a, b string) bool {
	return Place(a) == Place(b)
}

// Place returns a normalized URL without the options that do not change which objects it names.
func Place(url string) string {
	if !isCloud(url) {
		return url
	}
	at, _ := parseLocation(url)
	maps.DeleteFunc(at.options, func(name, _ string) bool { return name != "endpoint" && name != "account" })
	return at.String()
}
