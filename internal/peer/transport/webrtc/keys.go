package webrtc

import (
	"crypto/ecdh"
	"crypto/hpke"
)

// Two Go peers derive their SRTP keys by HPKE (RFC 9180) in export-only mode. The offer carries a public key that
// is generated for the path, and the answer the encapsulated key. As with DTLS fingerprints, signaling must deliver
// the descriptions unchanged, and reading them reveals no secret.
var (
	keyEncapsulation = hpke.DHKEM(ecdh.X25519())
	keyInfo          = []byte("galewright path keys 1")
)

// keyExporter is the Export method of an HPKE context. It implements [srtp.KeyingMaterialExporter].
type keyExporter func(label string, length int) ([]byte, error)

func (export keyExporter) ExportKeyingMaterial(label string, _ []byte, length int) ([]byte, error) {
	return export(label, length)
}

// acceptOffer returns the key for the answer, and the field peer's exporter.
func acceptOffer(offeredKey []byte) (answerKey []byte, exporter keyExporter, err error) {
	publicKey, err := keyEncapsulation.NewPublicKey(offeredKey)
	if err != nil {
		return nil, nil, err
	}
	answerKey, sender, err := hpke.NewSender(publicKey, hpke.HKDFSHA256(), hpke.ExportOnly(), keyInfo)
	if err != nil {
		return nil, nil, err
	}
	return answerKey, sender.Export, nil
}

// acceptAnswer returns the expert's exporter.
func acceptAnswer(privateKey hpke.PrivateKey, answerKey []byte) (keyExporter, error) {
	recipient, err := hpke.NewRecipient(answerKey, privateKey, hpke.HKDFSHA256(), hpke.ExportOnly(), keyInfo)
	if err != nil {
		return nil, err
	}
	return recipient.Export, nil
}
