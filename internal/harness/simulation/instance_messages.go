package simulation

import "github.com/galewright/galewright/internal/wire"

func (i *instance) PlayAudio(wire.AudioPacket) {}

func (i *instance) DeliverMessage(wire.Message) {}
