package objstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// A scheme is one kind of cloud URL.
type scheme struct {
	// options are those that its URLs take, besides endpoint.
	options map[string]option
	// check, if set, refuses a combination of options that are each well formed.
	check func(options map[string]string) error
	// open sends no request.
	open func(context.Context, location, *transport) (bucket, error)
}

// An option is a parameter in a URL's query.
type option struct {
	valid  *regexp.Regexp
	advice string // completes "use ..."
}

// schemes lists every kind of store but directories.
var schemes = map[string]scheme{
	"s3": {open: openS3, check: checkS3Options, options: map[string]option{
		"addressing":     {regexp.MustCompile(`^(path|virtual)$`), "path or virtual"},
		"kms_key":        {regexp.MustCompile(`^[A-Za-z0-9:/_.-]+$`), "a key's id or ARN, or alias/NAME"},
		"profile":        {regexp.MustCompile(`^[^[:cntrl:]\[\]\x{FFFD}]+$`), "the name of a profile in the AWS settings"},
		"region":         {regionPattern, "a name such as us-east-1"},
		"requester_pays": {regexp.MustCompile(`^(true|false)$`), "true or false"},
		"sse":            {regexp.MustCompile(`^(AES256|aws:kms|aws:kms:dsse)$`), "AES256, aws:kms or aws:kms:dsse"},
		"storage_class":  {regexp.MustCompile(`^[A-Z0-9_]+$`), "a name such as STANDARD_IA"},
	}},
	"gs": {open: openGCS},
	"azblob": {open: openAzure, options: map[string]option{
		"account": {regexp.MustCompile(`^[a-z0-9]{3,24}$`), "a storage account's name, of 3 to 24 small letters and digits"},
	}},
}

// parseOptions returns the options of a URL's query that have a value.
func parseOptions(schemeName, query string) (map[string]string, error) {
	s := schemes[schemeName]
	names := append([]string{"endpoint"}, slices.Sorted(maps.Keys(s.options))...)
	unknown := fmt.Errorf("%w; %s:// URLs take only %s, and credentials come from each process's settings", errURLOption, schemeName, strings.Join(names, ", "))
	given, err := url.ParseQuery(query)
	if err != nil {
		return nil, unknown
	}
	options := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(given)) {
		value := given.Get(name)
		switch {
		case !slices.Contains(names, name) || len(given[name]) > 1:
			return nil, unknown
		case value == "":
			continue
		case name == "endpoint":
			value = strings.TrimRight(value, "/")
			if err := checkEndpoint(value); err != nil {
				return nil, err
			}
		case !s.options[name].valid.MatchString(value):
			return nil, fmt.Errorf("the backup URL's %s is not valid: use %s", name, s.options[name].advice)
		}
		options[name] = value
	}
	if s.check != nil {
		err = s.check(options)
	}
	return options, err
}

func checkEndpoint(endpoint string) error {
	if strings.Contains(endpoint, "@") {
		return errURLSecret
	}
	u, err := url.Parse(endpoint)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || strings.ContainsAny(endpoint, "?#") {
		return errors.New("the backup URL's endpoint is not valid: use http://host:port or https://host")
	}
	return nil
}
