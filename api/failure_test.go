package api_test

import (
	"testing"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
)

// gRPC drops the details of a status that it cannot encode, and with them the reason.
func TestAReasonSurvivesAMessageThatIsNotUTF8(t *testing.T) {
	err := api.Errorf(api.Reason_REASON_REFUSED, "cannot read %s", "/donn\xe9es")
	if _, err := proto.Marshal(status.Convert(err).Proto()); err != nil {
		t.Error(err)
	}
}
