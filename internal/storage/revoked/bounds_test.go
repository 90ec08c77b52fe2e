package revoked

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"testing"
)

func TestAListOfVeryManyNamesIsRefused(t *testing.T) {
	for names, refused := range map[int]bool{100_000: false, 140_000: true} {
		text := []byte(`{"authority":{"first":{}`)
		for i := range names {
			text = fmt.Appendf(text, `,"%d":{"revoked_by":"a","revoked_unix_ms":1}`, i)
		}
		var packed bytes.Buffer
		zip, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
		_, err := zip.Write(append(text, "}}"...))
		if err := errors.Join(err, zip.Close()); err != nil {
			t.Fatal(err)
		}
		if _, err := decode(packed.Bytes(), nil); (err != nil) != refused {
			t.Errorf("%d names gave %v", names, err)
		}
	}
}
