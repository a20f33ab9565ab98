package assembly

import (
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"github.com/galewright/galewright/internal/server/assembly/container"
	"github.com/galewright/galewright/internal/server/sfu/forwarding"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// silentPacket is Opus's silence of silenceDuration.
	silentPacket    = "\xf8\xff\xfe"
	silenceDuration = 20 * time.Millisecond
	// maxAudioOffset is how far a packet may be from its capture time, so that jitter neither inserts silence nor drops it.
	maxAudioOffset = 60 * time.Millisecond
	// maxPacketDuration is that of RFC 6716, section 3.2.5.
	maxPacketDuration = 120 * time.Millisecond
	// conversationName is that of the first of several audio tracks.
	conversationName = "Conversation"
)

// audioTracks writes one track for each speaker. With several, a first track follows whoever speaks, as an
// SFU's does for a listener with one slot: players play one track, and mixing would need an Opus encoder.
// No track has a gap, because a browser would play the next packet early.
type audioTracks struct {
	write    func(container.Sample) error
	speakers []string
	// ends holds the time until which each track has been written.
	ends     []time.Duration
	states   []speakerState
	listener forwarding.Listener
}

type speakerState struct {
	activity forwarding.Speaker
	// earliestAt is the least time of a packet that does not repeat an earlier one.
	earliestAt time.Duration
}

// listAudioNames returns the names of the tracks for speakers with speakerNames.
func listAudioNames(speakerNames []string) []string {
	if len(speakerNames) > 1 {
		return append([]string{conversationName}, speakerNames...)
	}
	return speakerNames
}

func newAudioTracks(speakers []string, write func(container.Sample) error) *audioTracks {
	return &audioTracks{
		write: write, speakers: speakers, ends: make([]time.Duration, len(listAudioNames(speakers))), states: make([]speakerState, len(speakers)),
	}
}

// addSilence brings every track close to now, and keeps the tracks interleaved.
func (a *audioTracks) addSilence(now time.Duration) error {
	for len(a.ends) > 0 && slices.Min(a.ends)+maxAudioOffset <= now {
		if err := a.writePacket(slices.Index(a.ends, slices.Min(a.ends)), silenceDuration, []byte(silentPacket)); err != nil {
			return err
		}
	}
	return nil
}

func (a *audioTracks) addPacket(now time.Duration, speaker string, payload []byte) error {
	speakerIndex := slices.Index(a.speakers, speaker)
	state, duration := &a.states[speakerIndex], time.Duration(opus.PacketDuration2(payload))*time.Second/container.OpusRate
	if duration == 0 || duration > maxPacketDuration || now < state.earliestAt {
		return nil
	}
	state.earliestAt = now + time.Millisecond
	tracks := []int{len(a.ends) - len(a.speakers) + speakerIndex}
	// The activity of a speaker treats the time 0 as never.
	state.activity.HandlePacket(now+time.Second, wire.AudioPacket{CapturedAt: now, Payload: payload})
	if len(a.speakers) > 1 && a.listener.AdmitPacket(now+time.Second, &state.activity, 1) {
		tracks = append(tracks, 0)
	}
	for _, track := range tracks {
		if a.ends[track] > now+maxAudioOffset {
			continue
		} else if err := a.writePacket(track, duration, payload); err != nil {
			return err
		}
	}
	return nil
}

func (a *audioTracks) writePacket(track int, duration time.Duration, payload []byte) error {
	sample := container.Sample{Track: track, Time: a.ends[track], Duration: duration, Payload: payload}
	a.ends[track] += duration
	return a.write(sample)
}
