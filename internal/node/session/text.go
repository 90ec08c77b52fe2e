package session

import (
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
)

// sendable returns report, or a copy of it whose texts are UTF-8. Errors quote paths and the
// contents of files, and one string that protobuf refuses would end every session.
func sendable(report *pb.Report) *pb.Report {
	if slices.ContainsFunc(texts(report), func(text *string) bool { return !utf8.ValidString(*text) }) {
		report = proto.CloneOf(report)
		for _, text := range texts(report) {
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
