package objstore

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
)

func TestAMistypedURLWithASecretIsNoFoldersName(t *testing.T) {
	for _, typed := range []string{
		" https://host/c?sv=1&sig=SECRET", "https:/host/c?sig=SECRET", "host/c?X-Amz-Signature=SECRET", "/mnt/https:/host/c?sig=SECRET",
		"file:///mnt/c%3Fsig=SECRET", `"s3://id:SECRET@bucket"`, " https://id:SECRET@host/c", "s3//id:SECRET@b/x", "c/p?sv=1&amp;sig=SECRET",
		"DefaultEndpointsProtocol=https;AccountName=a;AccountKey=SECRET==", "AccountKey=SECRET;AccountName=a", "azblob://c/AccountName=a; AccountKey=SECRET",
		"AccountName=a;SharedAccessSignature=sig=SECRET",
	} {
		if url, err := Normalize(typed); err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%q gives %q, %v", typed, url, err)
		}
	}
}

func TestAnEchoedSignatureIsNotQuoted(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			line, _ := bufio.NewReader(conn).ReadString('\n')
			_, _ = io.WriteString(conn, line)
		}
	}()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listener.Addr().String()+"/container?sig=SECRET", nil)
	if err != nil {
		t.Fatal(err)
	}
	response, err := newTransport(Options{}).Do(request)
	if err == nil {
		t.Fatal("an echo passed for an answer", response.Body.Close())
	}
	if !strings.Contains(err.Error(), "/container") || strings.Contains(err.Error(), "SECRET") {
		t.Error(err)
	}
}
