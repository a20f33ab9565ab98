package client

// The package declares its own types, so that go doc shows every field and no
// callback can modify the engine's state. A name that begins with "export" converts
// an internal value to a public one, and one that begins with "import" does the reverse.

func convertSlice[From, To any](values []From, convert func(From) To) []To {
	if len(values) == 0 {
		return nil
	}
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}

// adaptCallback returns nil if callback is nil.
func adaptCallback[From, To any](callback func(To), convert func(From) To) func(From) {
	if callback == nil {
		return nil
	}
	return func(value From) { callback(convert(value)) }
}
