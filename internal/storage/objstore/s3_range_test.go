package objstore

import (
	"net/http"
	"testing"
)

func TestARangeMayComeWithStatus200(t *testing.T) {
	for offset, contentRange := range map[int64]string{0: "bytes 0-9/100", 10: "bytes 10-19/100"} {
		resp := &http.Response{StatusCode: http.StatusOK, ContentLength: 10, Header: http.Header{"Content-Range": {contentRange}}}
		if size, err := objectSize(resp, offset); size != 100 || err != nil {
			t.Errorf("%s gives the size %d and %v, want 100", contentRange, size, err)
		}
		if _, err := objectSize(resp, 10-offset); err == nil {
			t.Errorf("%s passes for a read at %d", contentRange, 10-offset)
		}
	}
}
