package emulator

import (
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const maxKeys = 1000

func listBuckets(r *request, buckets Buckets) error {
	all, err := buckets.Buckets()
	if err != nil {
		return err
	}
	type bucket struct {
		Name         string
		CreationDate time.Time
	}
	var result struct {
		XMLName xml.Name `xml:"ListAllMyBucketsResult"`
		Buckets []bucket `xml:"Buckets>Bucket"`
	}
	for _, b := range all {
		result.Buckets = append(result.Buckets, bucket{b.Name, b.Modified.UTC()})
	}
	return r.reply(http.StatusOK, result)
}

// listing has the fields of both versions of ListObjects.
type listing struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	Name, Prefix          string
	EncodingType          string `xml:",omitempty"`
	MaxKeys, KeyCount     int
	IsTruncated           bool
	NextMarker            string `xml:",omitempty"`
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
	CommonPrefixes        []listedPrefix
}

type listedObject struct {
	Key, ETag    string
	Size         int64
	LastModified time.Time
}

type listedPrefix struct{ Prefix string }

func listObjects(r *request, buckets Buckets, query url.Values) error {
	prefix, delimiter := query.Get("prefix"), query.Get("delimiter")
	limit, limitErr := strconv.Atoi(cmp.Or(query.Get("max-keys"), strconv.Itoa(maxKeys)))
	token, tokenErr := base64.RawURLEncoding.DecodeString(query.Get("continuation-token"))
	if limitErr != nil || limit < 0 || tokenErr != nil {
		return errBadArgument
	}
	page := listing{Name: r.bucket, MaxKeys: min(limit, maxKeys), EncodingType: query.Get("encoding-type")}
	encode := func(name string) string {
		if page.EncodingType == "url" {
			return url.QueryEscape(name)
		}
		return name
	}
	page.Prefix = encode(prefix)
	last := cmp.Or(string(token), query.Get("marker"), query.Get("start-after"))
	err := buckets.List(r.bucket, prefix, last, func(e Entry) bool {
		name := e.Name
		head, _, grouped := strings.Cut(name[len(prefix):], delimiter)
		if grouped = grouped && delimiter != ""; grouped {
			name = prefix + head + delimiter
		}
		if name <= last {
			return true
		}
		if page.KeyCount == page.MaxKeys {
			page.IsTruncated, page.NextMarker = true, encode(last)
			page.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(last))
			return false
		}
		if grouped {
			page.CommonPrefixes = append(page.CommonPrefixes, listedPrefix{encode(name)})
		} else {
			page.Contents = append(page.Contents, listedObject{encode(name), e.etag(), e.Size, e.Modified.UTC().Truncate(time.Second)})
		}
		page.KeyCount++
		last = name
		return true
	})
	if err != nil {
		return err
	}
	return r.reply(http.StatusOK, page)
}
