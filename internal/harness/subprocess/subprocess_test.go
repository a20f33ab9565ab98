//go:build unix

package subprocess

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

var testProgram = &Program{Name: "test-child"}

func TestMain(m *testing.M) {
	testProgram.NewService = func() any { return &testService{} }
	testProgram.RunIfSelected()
	os.Exit(m.Run())
}

type testService struct{ conn net.Conn }

// HoldConnection keeps a connection open for as long as the process lives.
func (s *testService) HoldConnection(address string, _ *Empty) (err error) {
	s.conn, err = net.Dial("tcp", address)
	return err
}

func (*testService) DoubleValue(value int, reply *int) error {
	*reply = 2 * value
	return nil
}

type ChildRequest struct {
	Address, LogPath string
	Paused           bool
}

func (*testService) StartChild(request ChildRequest, _ *Empty) error {
	child, err := testProgram.Start("grandchild", request.LogPath)
	if err != nil {
		return err
	}
	_, err = Call[Empty](context.Background(), child.Client, "HoldConnection", request.Address)
	return errors.Join(err, child.SetPaused(request.Paused))
}

func startTestProcess(t *testing.T) *Process {
	t.Helper()
	process, err := testProgram.Start("child", filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(process.Kill)
	return process
}

func TestChildExitsWhenItsParentIsKilled(t *testing.T) {
	for name, paused := range map[string]bool{"running": false, "paused": true} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			parent := startTestProcess(t)
			request := ChildRequest{listener.Addr().String(), filepath.Join(t.TempDir(), "log"), paused}
			if _, err := Call[Empty](t.Context(), parent.Client, "StartChild", request); err != nil {
				t.Fatal(err)
			}
			conn, err := listener.Accept()
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()

			parent.Kill()
			_ = conn.SetDeadline(time.Now().Add(time.Minute))
			if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Error("the child has outlived its parent")
			}
		})
	}
}

func TestPausedChildAnswersOnlyAfterResume(t *testing.T) {
	process := startTestProcess(t)
	if err := process.SetPaused(true); err != nil {
		t.Fatal(err)
	}
	// The signal is asynchronous, so a few calls may still be answered.
	for callCount, stopped := 0, false; !stopped; callCount++ {
		if callCount == 10000 {
			t.Fatal("the paused child keeps answering")
		}
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		_, err := Call[int](ctx, process.Client, "DoubleValue", 1)
		stopped = errors.Is(err, context.DeadlineExceeded)
		cancel()
	}
	if err := process.SetPaused(false); err != nil {
		t.Fatal(err)
	}
	if reply, err := Call[int](t.Context(), process.Client, "DoubleValue", 21); reply != 42 || err != nil {
		t.Errorf("DoubleValue(21) = %d, %v", reply, err)
	}
}

func TestStartRequiresDispatch(t *testing.T) {
	if _, err := (&Program{Name: "unknown"}).Start("child", filepath.Join(t.TempDir(), "log")); err == nil {
		t.Error("Start succeeded for a program that the executable does not run")
	}
}
