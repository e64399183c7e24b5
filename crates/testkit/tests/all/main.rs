mod game;
mod jobs;
mod older_clients;
mod players;
mod publishing;
mod scans;
mod time;
mod unique_none;
