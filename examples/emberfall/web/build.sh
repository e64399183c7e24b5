#!/usr/bin/env bash
# Builds the browser client into dist/. Takes the path of the `worldkeep` program.
set -euo pipefail
web=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
sdk=$web/../../../sdks/typescript

if ! command -v npm >/dev/null; then
    echo "The browser client is built with Node.js 20 or later and npm, and npm is not installed." >&2
    exit 2
fi
"${1:?name the worldkeep program}" generate typescript "$web/../module" --out "$web/src/bindings.ts"
for package in "$sdk" "$web"; do
    cd "$package"
    [ node_modules/.package-lock.json -nt package-lock.json ] || npm ci --no-audit --no-fund >&2
done
(cd "$sdk" && npm run --silent build >&2)
rm -rf dist
node_modules/.bin/tsc -p . >&2
cp -R public/. dist
cp -R "$sdk/dist" dist/worldkeep
