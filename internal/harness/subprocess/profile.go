package subprocess

import (
	"log"
	"net"
	"net/http"
	"net/http/pprof"
)

// profileVariable, if not empty, makes each child serve pprof on loopback and log the URL.
const profileVariable = "GALEWRIGHT_HARNESS_PPROF"

func serveProfiles() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		mux := http.NewServeMux()
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		log.Printf("pprof: http://%s/debug/pprof", listener.Addr())
		err = http.Serve(listener, mux)
	}
	log.Print("pprof: ", err)
}
