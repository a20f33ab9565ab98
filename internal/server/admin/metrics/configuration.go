package metrics

import "time"

// WriteReloadResult emits whether the node's last reload of its configuration and keys succeeded.
func (w Writer) WriteReloadResult(isSuccessful bool) {
	w.WriteBool(
		"config_reload_successful", "Whether the last reload of the configuration and keys succeeded.", isSuccessful,
	)
}

// WriteCertificateExpiry emits the expiry of the certificate that a setting names.
func (w Writer) WriteCertificateExpiry(setting string, expiresAt time.Time) {
	w.WriteGauge(
		"certificate_expiry_timestamp_seconds", "Unix time at which a certificate expires.", float64(expiresAt.Unix()),
		"setting", setting,
	)
}
