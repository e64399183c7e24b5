mod failover;
mod games;
mod load;
mod publishing;
mod requests;
mod rig;
mod sessions;
mod timers;
