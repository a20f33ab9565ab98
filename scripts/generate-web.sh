#!/usr/bin/env bash
# Regenerates internal/server/callpage/assets, the call page that the binary embeds. Run it after a change to
# web/, internal/peer/browser, internal/peer/engine or internal/wire, and commit the result. Requires Node.js 20.
set -euo pipefail
cd "$(dirname "$0")/../web"
npm ci --ignore-scripts --no-audit --no-fund --loglevel=error
npm run --silent embed
