// Headless is the server of an inspection application whose uploads outlast the call.
//
// A session has two peers and ends when one leaves. Each inspection therefore gets two: a call
// between the technician and the expert, and an upload between the technician and this program.
//
//	(cd web && npm ci && npm run build)
//	export GALEWRIGHT_ADMIN_URL=... GALEWRIGHT_API_KEY=...   # printed by galewright dev
//	go run ./examples/headless -inspection blade-17 -output inbox
//
// Open both links that it prints, choose files as the technician, and leave as the expert.
// Run again with the same flags, it resumes the upload.
package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"

	"github.com/galewright/galewright/client"
)

//go:embed index.html
var page []byte

func main() {
	api := &adminAPI{url: os.Getenv("GALEWRIGHT_ADMIN_URL"), key: os.Getenv("GALEWRIGHT_API_KEY")}
	flag.StringVar(&api.inspectionID, "inspection", "inspection", "`ID` from which the session IDs are derived")
	outputDirectory := flag.String("output", "inbox", "`DIR` for received files")
	sdkDirectory := flag.String("sdk", "web/dist", "`DIR` of the built browser SDK")
	address := flag.String("listen", "localhost:8080", "`ADDRESS` of the page")
	flag.Parse()

	go func() {
		log.Fatal(http.ListenAndServe(*address, newHandler(api, http.FileServer(http.Dir(*sdkDirectory)))))
	}()
	log.Printf("technician: http://%s/?role=field  expert: http://%[1]s/?role=expert", *address)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := receiveFiles(ctx, api, *outputDirectory)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

// receiveFiles is the expert of the upload session until that session or ctx ends.
func receiveFiles(ctx context.Context, api *adminAPI, outputDirectory string) error {
	access, err := api.fetchAccess(ctx, "upload", "expert")
	if err != nil {
		return err
	}
	session, err := client.Connect(ctx, client.Config{
		URLs: access.URLs,
		Token: func(ctx context.Context) (string, error) {
			renewed, err := api.fetchAccess(ctx, "upload", "expert")
			return renewed.Token, err
		},
		Store:  client.NewDirectoryStore(outputDirectory),
		Video:  client.VideoConfig{Disabled: true},
		Events: client.Events{TransferProgressed: reportTransfer},
	})
	if err != nil {
		return err
	}
	select {
	case <-session.Done():
	case <-ctx.Done():
	}
	return session.Close()
}

func reportTransfer(progress client.Progress) {
	if file := progress.File; progress.State == client.TransferCompleted {
		log.Printf("received %s, type %q, metadata %q", progress.Location, file.MIMEType, file.Metadata)
	} else if progress.State.IsTerminal() {
		log.Printf("%s: %s %q", file.GetPath(), progress.State, progress.Failure)
	}
}

func newHandler(api *adminAPI, sdk http.Handler) http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{$}", func(response http.ResponseWriter, _ *http.Request) { _, _ = response.Write(page) })
	routes.Handle("GET /sdk/", http.StripPrefix("/sdk", sdk))
	// A real application first checks that the user may join this inspection in this role.
	for _, peer := range []struct{ purpose, role string }{{"call", "field"}, {"call", "expert"}, {"upload", "field"}} {
		pattern := fmt.Sprintf("POST /access/%s/%s", peer.purpose, peer.role)
		routes.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			if access, err := api.fetchAccess(request.Context(), peer.purpose, peer.role); err != nil {
				http.Error(response, err.Error(), http.StatusBadGateway)
			} else {
				_ = json.NewEncoder(response).Encode(access)
			}
		})
	}
	return routes
}
