# Source this from the repository's root. It finds the C# compiler, which the .NET SDK brings along
# with a reference assembly of .NET Standard 2.0. So nothing here needs NuGet.

export DOTNET_CLI_TELEMETRY_OPTOUT=1 DOTNET_NOLOGO=1 DOTNET_LTTNG=0
if ! command -v dotnet >/dev/null; then
    echo "The C# SDK is built by the .NET SDK, and there is no 'dotnet' in PATH." >&2
    exit 1
fi
dotnet_sdk=$(dotnet --list-sdks | tail -1 | sed -E 's|(.*) \[(.*)\]|\2/\1|')
built=${CARGO_TARGET_DIR:-$PWD/target}/csharp
mkdir -p "$built"

# C# 9 is the newest that Unity compiles.
csc() {
    dotnet "$dotnet_sdk/Roslyn/bincore/csc.dll" -nologo -noconfig -nostdlib -langversion:9 -optimize -deterministic \
        -warn:9999 -warnaserror "-reference:$dotnet_sdk/ref/netstandard.dll" "$@"
}

build_library() {
    csc -target:library "-out:$built/Worldkeep.dll" '-recurse:sdks/csharp/src/*.cs'
}

# Takes a name and source files. Both `dotnet` and `mono` run the result, $built/NAME.exe.
build_program() {
    csc "-reference:$built/Worldkeep.dll" "-out:$built/$1.exe" "${@:2}"
    echo '{"runtimeOptions": {"framework": {"name": "Microsoft.NETCore.App", "version": "6.0.0"}, "rollForward": "LatestMajor"}}' \
        >"$built/$1.runtimeconfig.json"
}

build_tests() {
    build_library
    build_program Worldkeep.Tests sdks/csharp/tests/*.cs sdks/csharp/tests/Generated/Conformance.cs
}
