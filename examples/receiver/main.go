// Receiver accepts uploads while no expert is online. The webhook transfer.offered starts
// it as the expert of that session, and it disconnects when the files have arrived.
//
// Set the nodes' webhook-url to this program's address, and run:
//
//	export GALEWRIGHT_ADMIN_URL=... GALEWRIGHT_API_KEY=... GALEWRIGHT_URL=... GALEWRIGHT_WEBHOOK_SECRET=...
//	go run ./examples/receiver -output inbox
//
// A session has one expert, so this program would replace a human one. It therefore serves
// only the sessions whose IDs end in -suffix. The files of each go to a directory of that name.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

// maxEventSize exceeds the size of any event.
const maxEventSize = 64 << 10

func main() {
	pool := &receiverPool{
		adminURL: os.Getenv("GALEWRIGHT_ADMIN_URL"), apiKey: os.Getenv("GALEWRIGHT_API_KEY"),
		urls: strings.Split(os.Getenv("GALEWRIGHT_URL"), ","),
	}
	flag.StringVar(&pool.outputDirectory, "output", "inbox", "`DIR` for received files")
	flag.DurationVar(&pool.idleTimeout, "idle-timeout", time.Minute, "`DURATION` without a transfer before disconnecting")
	suffix := flag.String("suffix", ".upload", "`END` of the IDs of the sessions to serve")
	address := flag.String("listen", "localhost:8081", "`ADDRESS` of the webhook endpoint")
	flag.Parse()

	secret := os.Getenv("GALEWRIGHT_WEBHOOK_SECRET")
	verifier, err := standardwebhooks.NewWebhook(secret)
	if secret == "" || err != nil {
		log.Fatal("GALEWRIGHT_WEBHOOK_SECRET must hold the nodes' webhook-secret")
	}
	ctx := context.Background()
	if err := pool.resumeReceivers(ctx); err != nil {
		log.Fatal(err)
	}
	log.Fatal(http.ListenAndServe(*address, newWebhookHandler(ctx, verifier, *suffix, pool)))
}

// newWebhookHandler answers 2xx only once an offer is on disk, so the nodes repeat any that a crash would lose.
func newWebhookHandler(
	ctx context.Context, verifier *standardwebhooks.Webhook, suffix string, pool *receiverPool,
) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(response, request.Body, maxEventSize))
		var event struct {
			Type string
			Data struct {
				SessionID string `json:"session_id"`
				Transfer  struct{ Sender string }
			}
		}
		if err != nil || verifier.Verify(body, request.Header) != nil || json.Unmarshal(body, &event) != nil {
			http.Error(response, "expected a signed event", http.StatusUnauthorized)
			return
		}
		id := event.Data.SessionID
		if event.Type != "transfer.offered" || event.Data.Transfer.Sender != "field" ||
			!strings.HasSuffix(id, suffix) || !filepath.IsLocal(id) {
			return
		}
		if err := pool.startReceiver(ctx, id); err != nil {
			log.Printf("%s: %v", id, err)
			http.Error(response, "cannot store the offer", http.StatusInternalServerError)
		}
	}
}
