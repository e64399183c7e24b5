mod conversions;
mod hostile;
mod migrations;
mod random_releases;
mod renames;
mod rig;
mod sandbox;
mod sdk;
