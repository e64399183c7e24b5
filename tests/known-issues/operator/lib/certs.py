"""A made-up authority that stands for a public one, and its certificate for the game's name."""

import subprocess


def issue_public(w, name):
    """Writes public-ca.pem, public.pem and public.key. Returns the settings under [clients] that use them."""
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 90"
    subprocess.run(
        f"{new} -keyout public-ca.key -out public-ca.pem -subj /CN=Public && {new} -keyout public.key -out public.pem -subj /CN={name}"
        f" -CA public-ca.pem -CAkey public-ca.key -addext subjectAltName=DNS:{name} -addext basicConstraints=CA:FALSE",
        shell=True,
        check=True,
        capture_output=True,
        cwd=w.dir,
    )
    return 'certificate = "../public.pem"\nprivate_key = "../public.key"\n'
