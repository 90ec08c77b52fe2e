package jobs

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// maxID is the length of the longest id of a job.
const maxID = 128

// CheckID refuses an id that an operator may not give a job.
func CheckID(id string) error {
	if len(id) > maxID || !utf8.ValidString(id) || strings.ContainsFunc(id, unicode.IsControl) {
		return fmt.Errorf("a job's id is text of up to %d bytes, with no control characters", maxID)
	}
	return nil
}

// NormalizeURL refuses a plain path, which would be relative to the coordinator's folder and not the caller's.
func NormalizeURL(url string) (string, error) {
	if !strings.Contains(url, "://") {
		return "", errors.New("the backup's URL must begin with s3://, gs://, azblob:// or file://")
	}
	return objstore.Normalize(url)
}

// PlainControl returns the command for a request that the catalog can carry out by itself, such as a pause.
func PlainControl(job *pb.JobRecord, r *api.ControlJobRequest) ([]*pb.Command, error) {
	if r.RateLimit < 0 {
		return nil, api.Errorf(api.Reason_REASON_INVALID, "a rate cannot be negative")
	}
	control := &pb.ControlJob{Job: job.Number, Action: r.Action, RateLimit: r.RateLimit, Prefer: r.Prefer, InPieces: true}
	return []*pb.Command{{Kind: &pb.Command_ControlJob{ControlJob: control}}}, nil
}

// TokenOrNew returns token, or a random one for a request that has none.
func TokenOrNew(token uint64) uint64 { return cmp.Or(token, rand.Uint64()|1) }
