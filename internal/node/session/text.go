package session

import (
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
)

// textBytes is shared equally by the texts of one report. A shard may have thousands of tables, each with a reason for its damage.
const textBytes = 4 << 20

// sendable returns report, or a copy of it whose texts are UTF-8 and within their share. Errors quote paths and the
// contents of files, and one message that protobuf or gRPC refuses would end every session.
func sendable(report *pb.Report) *pb.Report {
	all := texts(report)
	share := textBytes / max(len(all), 1)
	if slices.ContainsFunc(all, func(text *string) bool { return len(*text) > share || !utf8.ValidString(*text) }) {
		report = proto.CloneOf(report)
		for _, text := range texts(report) {
			if len(*text) > share { // an error begins with what failed, and ends with why
				*text = (*text)[:share/2] + "..." + (*text)[len(*text)-share/2:]
			}
			*text = strings.ToValidUTF8(*text, "?")
		}
	}
	return report
}

// texts returns the fields of a report that hold errors' words.
func texts(report *pb.Report) (fields []*string) {
	for _, r := range report.Replicas {
		fields = append(fields, &r.Note)
		for _, d := range r.Damage {
			fields = append(fields, &d.Reason)
		}
	}
	for _, j := range report.Jobs {
		fields = append(fields, &j.Trouble, &j.StoreError)
	}
	for _, path := range report.GetConnectivity().GetBroken() {
		fields = append(fields, &path.Cause)
	}
	for _, p := range report.Probes {
		fields = append(fields, &p.Error)
	}
	return fields
}
