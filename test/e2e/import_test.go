package e2e

import (
	"maps"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// sparkRows is what Spark 4.1 wrote to testdata/spark.parquet, with INT96, Hadoop's LZ4 and its legacy layout of lists and decimals.
var sparkRows = map[string]string{
	"a\t-9999999999999950000": `{"tenant":"a","id":-50000,"at":"1906-08-16T20:26:40Z","total":-7142.857,"items":null,` +
		`"req":[0,1],"m":{"k":0},"day":"2020-01-01","ntz":"1970-01-01T00:00:00","n":"1"}`,
	"B\t-9999999999999999999": `{"tenant":"B","id":-1,"at":"2043-07-07T20:26:46.149877Z","total":-0.143,"items":[{"x":49999,"y":[1.5,null]}],` +
		`"req":[49999,50000],"m":{"k":49999},"day":"2020-02-19","ntz":"1970-01-01T00:00:00.049999","n":"1"}`,
	"a-b\t00000000000000000007": `{"tenant":"a-b","id":7,"at":"2043-07-15T20:26:46.150861Z","total":1.000,"items":null,` +
		`"req":[50007,50008],"m":{"k":50007},"day":"2020-02-27","ntz":"1970-01-01T00:00:00.050007","n":"1"}`,
}

// TestImportInPartsFromEveryCloud reads a job's output through a gateway that fails every fourth request.
func TestImportInPartsFromEveryCloud(t *testing.T) {
	t.Parallel()
	faults := []objstoretest.Answer{objstoretest.Page(http.StatusInternalServerError), objstoretest.LoseAnswer, spoiled(cutInHalf), objstoretest.Page(http.StatusNotFound)}
	for scheme, start := range objstoretest.Clouds {
		t.Run(scheme, func(t *testing.T) {
			o := newOperator(t)
			var requests atomic.Int64
			gateway := objstoretest.Gateway(t, start(t), func(*http.Request) objstoretest.Answer {
				if n := int(requests.Add(1)); n%4 == 0 {
					return faults[n/4%len(faults)]
				}
				return nil
			})
			url := func(prefix string) string { return objstoretest.URL(scheme, prefix, gateway) }
			spark, err := os.ReadFile("testdata/spark.parquet")
			o.must(err)
			lake, err := objstore.Open(o.ctx, url("lake"), objstore.Options{})
			o.must(err)
			defer lake.Close()
			for name, data := range map[string]string{"_SUCCESS": "", "n=1/part-0": string(spark), "n=1/part-1.json": "", "n=2/a b.json": "{\"tenant\":\"z\",\"id\":2}\n{}\n"} {
				o.must(objstore.Retrying(lake).Put(o.ctx, name, strings.NewReader(data)))
			}
			options := []string{"--table", "t", "--key", "tenant", "--key", "id:number"}
			part := func(share string) []string {
				return append([]string{"import", url("lake"), "--to", url("b"), "--part", share, "--bad-rows", url("bad/" + share)}, options...)
			}
			o.fail(append([]string{"import", url("lak"), "--to", url("b")}, options...)...).says("no such object")
			o.fail(append([]string{"import", url("lake/n=2/a b.json"), "--to", url("b")}, options...)...).says("a b.json: line 2")
			o.run(part("2/2")...).says("1 bad row")
			o.fail("import", "--join", "--to", url("b")).says("part 1 of 2 is missing")
			o.fail("inspect", url("b")).says("found no backup")
			o.run(part("1/2")...)
			o.run(part("2/2")...)
			o.run("import", "--join", "--to", url("b")).says("1 bad row")

			o.up(3)
			o.restore(url("b"))
			want := contents{"t": maps.Clone(sparkRows)}
			want["t"]["z\t00000000000000000002"] = `{"tenant":"z","id":2,"n":"2"}`
			o.checkData(want)
		})
	}
}
