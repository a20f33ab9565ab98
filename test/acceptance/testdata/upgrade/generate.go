// This program wrote the content of each COMMIT.zip. It runs in a checkout of that commit, with a node of the same:
//
//	go run ./generate URL FIELD_TOKEN EXPERT_TOKEN && zip -r COMMIT.zip field expert
//
// The tokens name the session "upgrade".
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/galewright/galewright/client"
)

const fileSize, readableSize = 1 << 20, 1 << 19

var isOffered atomic.Bool

// halfSource fails every read beyond readableSize once the file is offered. The session retries them.
type halfSource struct{}

func (halfSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if isOffered.Load() && offset >= readableSize {
		return 0, errors.New("not readable")
	}
	return bytes.NewReader(bytes.Repeat([]byte("upgrade"), fileSize)).ReadAt(buffer, offset)
}

func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	progresses := make(chan client.Progress, 100)
	connect := func(directory, token string, events client.Events) *client.Session {
		return mustSucceed(client.Connect(context.Background(), client.Config{
			URLs: os.Args[1:2], Token: client.StaticToken(token), Store: client.NewDirectoryStore(directory),
			Video: client.VideoConfig{Disabled: true}, Events: events,
			OpenSource: func(string) (io.ReaderAt, error) { return halfSource{}, nil },
		}))
	}
	field := connect(
		"field", os.Args[2], client.Events{TransferProgressed: func(p client.Progress) { progresses <- p }},
	)
	expert := connect("expert", os.Args[3], client.Events{})
	mustSucceed(field.SendSource(client.Source{Name: "finished.txt", Locator: "finished.txt", Size: 7}))
	for (<-progresses).State != client.TransferCompleted {
	}
	mustSucceed(field.SendSource(client.Source{Name: "half.bin", Locator: "half.bin", Size: fileSize}))
	isOffered.Store(true)
	for (<-progresses).SavedBytes < readableSize*3/4 {
	}
	mustSucceed(0, expert.Close())
	// The node is stopped now, so only the store knows of the mute.
	fmt.Println("stop the node, then press Enter")
	_, _ = fmt.Scanln()
	mustSucceed(0, errors.Join(field.SetMuted(true), field.Close()))
}
