//go:build linux

// Command testbed holds the Go programs of the browser tests in web/test:
//
//	testbed page ADDRESS    serves the call page
//	testbed link OPTIONS    joins two TUN devices by a shaped link
//	testbed peer OPTIONS    joins a call with the Go SDK
//
// OPTIONS is a JSON object. Each program writes JSON events to standard output,
// one a line, and runs until standard input closes.
package main

import (
	"bufio"
	"encoding/json"
	"log"
	"os"

	"github.com/galewright/galewright/internal/server/callpage"
)

var programs = map[string]func(argument string) error{"page": startPage, "link": startLink, "peer": startPeer}

// handleCommand receives each line of standard input. A link accepts "down" and "up".
var handleCommand = func(string) {}

func main() {
	if len(os.Args) != 3 || programs[os.Args[1]] == nil {
		log.Fatal("usage: testbed page|link|peer ARGUMENT")
	}
	if err := programs[os.Args[1]](os.Args[2]); err != nil {
		log.Fatal(err)
	}
	printEvent("ready", "")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		handleCommand(lines.Text())
	}
}

func startPage(address string) error {
	_, err := callpage.Listen(address)
	return err
}

func printEvent(name, value string) {
	if err := json.NewEncoder(os.Stdout).Encode(map[string]string{"name": name, "value": value}); err != nil {
		log.Fatal(err)
	}
}
