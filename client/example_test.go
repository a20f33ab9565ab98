package client_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/galewright/galewright/client"
)

// A video call. Neither peer has any recovery code.
func Example() {
	ctx := context.Background()
	expert, err := client.Connect(ctx, client.Config{
		URLs:    signalingURLs,
		Token:   newTokenSource("turbine-7", "expert"),
		Store:   client.NewDirectoryStore(filepath.Join(dataDirectory, "expert")),
		Decoder: discardingDecoder{},
	})
	if err != nil {
		panic(err)
	}
	defer expert.Close()

	field, err := client.Connect(ctx, client.Config{
		URLs:  signalingURLs,
		Token: newTokenSource("turbine-7", "field"),
		Store: client.NewDirectoryStore(filepath.Join(dataDirectory, "field")),
	})
	if err != nil {
		panic(err)
	}
	defer field.Close()

	for captureTimes := time.Tick(time.Second / 15); expert.GetStatus().Status != client.Healthy; {
		if plan, encode := field.PlanCapturedFrame(client.Capture{Time: <-captureTimes}); encode {
			field.SendFrame(plan, encodeFrame(plan.Bitrate, plan.Keyframe))
		}
	}

	if err := field.Leave(); err != nil {
		panic(err)
	}
	<-expert.Done()
	fmt.Println(expert.GetStatus().Status, expert.GetStatus().Reason)
	// Output: ENDED USER_LEFT
}

func ExampleSession_SendFile() {
	ended := make(chan client.Progress, 1)
	receiverConfig := newFileConfig("hold-3", "expert")
	receiverConfig.Events.TransferProgressed = func(progress client.Progress) {
		if progress.State.IsTerminal() {
			ended <- progress
		}
	}
	receiver, sender := mustConnect(receiverConfig), mustConnect(newFileConfig("hold-3", "field"))
	defer receiver.Close()
	defer sender.Close()

	path := filepath.Join(dataDirectory, "report.txt")
	if err := os.WriteFile(path, []byte("No corrosion."), 0o600); err != nil {
		panic(err)
	}
	if _, err := sender.SendFile(path); err != nil {
		panic(err)
	}

	progress := <-ended
	content, err := os.ReadFile(progress.Location)
	if err != nil {
		panic(err)
	}
	fmt.Printf("%s %s: %s\n", progress.State, progress.File.Name, content)
	// Output: TRANSFER_COMPLETED report.txt: No corrosion.
}

// A user's choice outlasts the program.
func ExampleSession_SetMuted() {
	config := newFileConfig("substation-2", "field")
	session := mustConnect(config)
	if err := session.SetMuted(true); err != nil {
		panic(err)
	}
	session.Close()

	muted := make(chan bool, 16)
	config.Events.SettingsChanged = func(settings client.Settings) { muted <- settings.Local.GetMuted() }
	restarted := mustConnect(config)
	defer restarted.Close()
	fmt.Println("muted:", <-muted)
	// Output: muted: true
}
