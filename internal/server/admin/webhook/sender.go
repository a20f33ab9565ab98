package webhook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/tenant"
	"github.com/galewright/galewright/internal/wire"
)

const (
	secretPrefix = "whsec_"
	// minSecretBytes is the minimum of the Standard Webhooks specification.
	minSecretBytes = 24
	// maxResponseBytes is the part of a response that is read so that its connection can be reused.
	maxResponseBytes = 64 << 10
)

// GenerateSecret returns a random signing secret.
func GenerateSecret() string {
	key := make([]byte, sha256.Size)
	_, _ = rand.Read(key) // It never fails.
	return secretPrefix + base64.StdEncoding.EncodeToString(key)
}

// Signer signs a request once with each of its secrets, so that a receiver can change secrets at any time.
type Signer []*standardwebhooks.Webhook

// NewSigner parses secrets of the form "whsec_" and base64.
func NewSigner(secrets []string) (Signer, error) {
	signer := make(Signer, len(secrets))
	for index, secret := range secrets {
		key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, secretPrefix))
		if err != nil || len(key) < minSecretBytes {
			return nil, fmt.Errorf(
				"webhook secret %d: expected %q and at least %d bytes in base64", index+1, secretPrefix, minSecretBytes,
			)
		}
		if signer[index], err = standardwebhooks.NewWebhookRaw(key); err != nil {
			return nil, err
		}
	}
	return signer, nil
}

func (s Signer) setHeaders(header http.Header, eventID string, body []byte) (err error) {
	now, signatures := time.Now(), make([]string, len(s))
	for index, secret := range s {
		if signatures[index], err = secret.Sign(eventID, now, body); err != nil {
			return err
		}
	}
	header.Set(standardwebhooks.HeaderWebhookID, eventID)
	header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	return nil
}

// convertEvent depends only on replicated state, so every node builds the same ID and body.
func convertEvent(event *registry.Event) api.Event {
	// The time separates clusters that reuse a session ID.
	digest := sha256.Sum256(fmt.Appendf(nil, "%s/%d/%d", event.SessionId, event.Sequence, event.TimeMs))
	converted := api.Event{
		ID:        fmt.Sprintf("evt_%x", digest[:16]),
		Type:      strings.Replace(api.FormatEnum(event.Kind), "_", ".", 1),
		Timestamp: time.UnixMilli(event.TimeMs).UTC(),
		Data: api.EventData{
			SessionID: event.SessionId,
			CallID:    event.CallId,
			Tenant:    string(tenant.FindOwner(cmp.Or(event.CallId, event.SessionId))),
			Sequence:  event.Sequence,
			Epoch:     event.Epoch,
			Reason:    api.FormatEnum(event.Reason),
		},
	}
	if event.Transfer != nil {
		transfer := api.ConvertTransfer(event.Transfer)
		transfer.SavedBytes = event.SavedBytes
		converted.Data.Transfer = &transfer
	}
	if event.Kind == registry.EventKind_TRANSFER_FINISHED {
		converted.Type = "transfer." + converted.Data.Transfer.State
	}
	if event.Kind == registry.EventKind_FILE_STORED {
		converted.Data.FileID = catalog.DeriveFileID(event.SessionId, wire.TransferID(event.Transfer.Id)).String()
	}
	if event.Kind == registry.EventKind_SESSION_RESTORED {
		converted.Data.Degraded = new(event.IsDegraded)
	}
	if event.Participant != nil {
		converted.Data.Participant = new(api.ConvertParticipant(event.Participant))
	}
	if event.Usage != nil {
		converted.Data.Usage = new(api.ConvertUsage(event.Usage))
	}
	if event.Freeze != nil {
		converted.Data.Freeze = api.ConvertFreeze(event.Freeze)
	}
	return converted
}

// postEvent makes one request. Only a 2xx status is a success.
func (d *Dispatcher) postEvent(ctx context.Context, event api.Event) error {
	body, err := json.Marshal(event)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, d.config.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if err := d.config.GetSigner().setHeaders(request.Header, event.ID, body); err != nil {
		return err
	}
	response, err := d.client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // The *url.Error repeats the URL, which may hold a credential.
	}
	defer response.Body.Close()
	// After a switch of protocols, the body is the connection, which no timeout interrupts.
	if response.StatusCode != http.StatusSwitchingProtocols {
		_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // The status alone decides.
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the response status is %d, expected 2xx", response.StatusCode)
	}
	return nil
}
