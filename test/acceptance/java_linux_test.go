package acceptance

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire/token"
)

const (
	javaVariable = "GALEWRIGHT_TEST_JAVA"
	modulePath   = "github.com/galewright/galewright"
	gobindModule = "golang.org/x/mobile@v0.0.0-20261011034528-197770444867"
)

// buildJavaPeer binds package mobile for Java and Objective-C, as gomobile does. It
// returns a directory with the JNI library and the classes, built for this machine.
func buildJavaPeer(t *testing.T) string {
	directory := t.TempDir()
	checkout, err := filepath.Abs("../..")
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/java")))
	runScript := func(script string) {
		command := exec.CommandContext(t.Context(), "bash", "-eu", "-c", script)
		command.Dir = directory
		command.Env = append(os.Environ(), "checkout="+checkout, "module="+modulePath, "gobind="+gobindModule)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runScript(`go mod init application
		go mod edit -require $module@v0.0.0 -replace "$module=$checkout"
		go mod edit -require $gobind -tool ${gobind%@*}/cmd/gobind
		echo "package application; import _ \"$module/mobile\"" >application.go
		go get . tool
		go tool gobind -lang go,java,objc -outdir bindings $module/mobile`)
	require.NoError(t, filepath.WalkDir(filepath.Join(directory, "bindings"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		require.NotRegexp(t, `(?m)// skipped .*$`, string(content), path)
		return err
	}))
	// The JNI sources are named for Android, link its log library, and rely on the types of its jni.h.
	runScript(`cd bindings/src/gobind
		for source in *_android.c *_android.go; do sed 's/-llog//; s/(jvm, &env/(jvm, (void **)\&env/' $source >${source/_android/_linux}; done
		jdk=$(dirname "$(readlink -f "$(command -v javac)")")/..
		CGO_CFLAGS="-D__GOBIND_ANDROID__ -I$OLDPWD/include -I$jdk/include -I$jdk/include/linux" go build -buildmode=c-shared -o "$OLDPWD/libgojni.so"
		cd - && javac -d . $(find . -name '*.java')`)
	return directory
}

// javaPeer is a run of testdata/java/Peer.java.
type javaPeer struct {
	directory string
	input     io.Writer
	lines     eventLog[string]
}

func startJavaPeer(t *testing.T, buildDirectory string, c *call, side scenario.Side) *javaPeer {
	peerToken, err := c.cluster.IssueToken(c.id, token.Role(side), time.Hour)
	require.NoError(t, err)
	p := &javaPeer{directory: t.TempDir()}
	command := exec.Command("java", "-cp", buildDirectory, "-Djava.library.path="+buildDirectory,
		"Peer", strings.Join(c.cluster.ListURLs(), " "), peerToken, p.directory)
	command.Stderr = t.Output()
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, input.Close())
		require.NoError(t, command.Wait())
	})
	p.input = input
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			p.lines.record(lines.Text())
		}
	}()
	return p
}

func (p *javaPeer) sendCommand(t *testing.T, words ...any) {
	_, err := fmt.Fprintln(p.input, words...)
	require.NoError(t, err)
}

func (p *javaPeer) waitForLines(t *testing.T, since time.Time, prefixes ...string) {
	for _, prefix := range prefixes {
		waitUntil(t, "the Java peer prints "+prefix, func() bool {
			return p.lines.contains(since, func(line string) bool { return strings.HasPrefix(line, prefix) })
		})
	}
}

func TestJavaPeerRecoversFromAnOutage(t *testing.T) {
	if os.Getenv(javaVariable) == "" {
		t.Skip("set", javaVariable+"=1 to bind package mobile, with a JDK and a C compiler")
	}
	buildDirectory := buildJavaPeer(t)
	for _, side := range []scenario.Side{scenario.Field, scenario.Expert} {
		t.Run(string(side), func(t *testing.T) { checkJavaPeer(t, buildDirectory, side) })
	}
}

func checkJavaPeer(t *testing.T, buildDirectory string, side scenario.Side) {
	c := newCall(t, callOptions{prepareInstance: func(i *instance, config *client.Config) {
		config.Decoder = decoderTap{acceptingDecoder{}, i}
	}})
	other := map[scenario.Side]*peer{scenario.Field: c.expert, scenario.Expert: c.field}[side]
	other.startInstance()
	java := startJavaPeer(t, buildDirectory, c, side)
	waitForMedia := func(since time.Time) {
		java.waitForLines(t, since, "status healthy phone0")
		waitUntil(t, "the Go peer is healthy and has sound", func() bool {
			return other.GetStatus().Status == client.Healthy && len(other.audio.listSince(since)) > 0
		})
	}
	waitForMedia(c.startedAt)

	blockedAt := time.Now()
	other.host.ChangeLinks(func(state *scenario.LinkState) { state.Blocked = [2]scenario.Path{scenario.PathAll, scenario.PathAll} })
	java.waitForLines(t, blockedAt, "status recovering")
	content, path := make([]byte, smallFileSize), filepath.Join(t.TempDir(), "up.bin")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	java.sendCommand(t, "file", path, "message", "offline")
	require.NoError(t, other.SendMessage(client.Message{Topic: "chat", Payload: []byte("reply")}))
	returnedAt := time.Now()
	other.host.ChangeLinks(func(state *scenario.LinkState) { state.Blocked = [2]scenario.Path{} })

	waitForMedia(returnedAt)
	java.waitForLines(t, returnedAt, "message chat reply", "transfer up.bin completed")
	if side == scenario.Expert {
		java.waitForLines(t, returnedAt, "frame vp8", "audio 3")
	} else {
		c.waitForFrames(15)
	}
	waitUntil(t, "the message and the file have arrived", func() bool {
		return string(other.received.getLast().Payload) == "offline" && other.progress.getLast().Location != ""
	})
	requireContent(t, io.NewSectionReader(bytes.NewReader(content), 0, smallFileSize), other.progress.getLast().Location)

	java.sendCommand(t, "mute")
	require.NoError(t, other.SetMuted(true))
	java.waitForLines(t, returnedAt, "remote muted true")
	waitUntil(t, "the Go peer has the mute", func() bool { return other.settings.getLast().Remote.GetMuted() })
	java.sendCommand(t, "leave")
	java.waitForLines(t, returnedAt, "status ended")
	waitUntil(t, "the Go peer has ended", other.hasEnded)
}
