//go:build js && wasm

package main

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"syscall/js"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

var (
	uint8Array  = js.Global().Get("Uint8Array")
	systemClock = clock.NewSystem()
	// engineMutex protects the peer. There is one thread, but the collector can switch
	// goroutines at any allocation. It is never held while a promise is awaited.
	engineMutex sync.Mutex
)

// getTime keeps instants positive, as the engine requires.
func getTime() time.Duration { return systemClock.Now() + time.Hour }

func getPossibleSleep() time.Duration { return clock.GetPossibleSleep(systemClock) }

// call is one call from JavaScript.
type call struct {
	now       time.Duration
	arguments []js.Value
}

// getPath returns the first argument of a method that concerns a path.
func (c call) getPath() wire.PathID { return wire.PathID(c.arguments[0].Int()) }

// methodTable holds functions of the types func(call) and func(call) any. They must not block.
type methodTable map[string]any

func exportMethods(tables ...methodTable) map[string]any {
	exported := map[string]any{}
	for _, table := range tables {
		for name, method := range table {
			exported[name] = js.FuncOf(func(_ js.Value, arguments []js.Value) any {
				engineMutex.Lock()
				defer engineMutex.Unlock()
				if query, hasResult := method.(func(call) any); hasResult {
					return query(call{getTime(), arguments})
				}
				method.(func(call))(call{getTime(), arguments})
				return nil
			})
		}
	}
	return exported
}

func importBytes(array js.Value) []byte {
	data := make([]byte, array.Length())
	js.CopyBytesToGo(data, array)
	return data
}

func exportBytes(data []byte) js.Value {
	array := uint8Array.New(len(data))
	js.CopyBytesToJS(array, data)
	return array
}

func exportEnum(value fmt.Stringer) string { return strings.ToLower(value.String()) }

func importMilliseconds(value js.Value) time.Duration {
	return time.Duration(value.Float() * float64(time.Millisecond))
}

// exportMilliseconds returns nil for 0, which means unknown.
func exportMilliseconds(duration time.Duration) any {
	if duration == 0 {
		return nil
	}
	return float64(duration) / float64(time.Millisecond)
}

// exportError returns an Error, or nil. A function of this module cannot throw.
func exportError(err error) any {
	if err == nil {
		return nil
	}
	return js.Global().Get("Error").New(err.Error())
}

func exportList[T, U any](values []T, convert func(T) U) []any {
	list := make([]any, len(values))
	for index, value := range values {
		list[index] = convert(value)
	}
	return list
}

// startPromise runs work, which may block, on a new goroutine.
func startPromise(work func() (any, error)) js.Value {
	resolvers := js.Global().Get("Promise").Call("withResolvers")
	go func() {
		if result, err := work(); err != nil {
			resolvers.Call("reject", exportError(err))
		} else {
			resolvers.Call("resolve", result)
		}
	}()
	return resolvers.Get("promise")
}

// awaitPromise blocks the calling goroutine until promise settles.
func awaitPromise(promise js.Value) (result js.Value, err error) {
	settled := make(chan struct{})
	onFulfilled := js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		result = arguments[0]
		close(settled)
		return nil
	})
	defer onFulfilled.Release()
	onRejected := js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		err = importError(arguments[0])
		close(settled)
		return nil
	})
	defer onRejected.Release()
	promise.Call("then", onFulfilled, onRejected)
	<-settled
	return result, err
}

func importError(exception js.Value) error {
	switch name := exception.Get("name").String(); name {
	case "NotFoundError":
		return fs.ErrNotExist
	case "ReplacedError":
		return store.ErrReplaced
	case "StorageDeniedError":
		return fmt.Errorf("%w: %s", store.ErrDenied, exception.Get("message").String())
	case "StorageUnreadableError":
		return fmt.Errorf("%w: %s", store.ErrUnreadable, exception.Get("message").String())
	default:
		return errors.New(name + ": " + exception.Get("message").String())
	}
}

func importStrings(array js.Value) []string {
	values := make([]string, array.Length())
	for index := range values {
		values[index] = array.Index(index).String()
	}
	return values
}
