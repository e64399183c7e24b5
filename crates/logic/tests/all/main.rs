mod conversions;
mod hostile;
mod migrations;
mod rig;
mod sandbox;
mod sdk;
